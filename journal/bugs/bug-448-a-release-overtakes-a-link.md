# Bug 448: a release overtakes a link

An independent model-run test of the gateway found it. Behind 1,000 other instructions, a release overtook the instruction that was linked to its trade, and half a swap settled alone.

**Cause.** Past the queue's first 256 messages, the gateway read an instruction's TxId but not its links.

**Fix.** A file with links is read whole, and [the rule of order](../gateway-order.md) covers the queue too.

**Cost.** A backlog of linked instructions takes longer to look through.

**Test.** `TestAReleaseDoesNotOvertakeALinkedInstructionInABacklog`.
