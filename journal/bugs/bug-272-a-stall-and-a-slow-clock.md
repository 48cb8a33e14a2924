# Bug 272: after a stall, a quorum that needs a slow clock keeps transfers waiting

**Known issue.** No answer is wrong.

**Cause.** A slow clock refuses a block whose time jumps, so after a stall the chain's time stays behind. No block carries out an instruction that was signed much later than its time. So transfers wait for as long as the stall lasted.
They used to be prompt, and backdated: this is the price of [the signing time](../signing-time.md).

**Why it is not mended.** This is argued, and nothing was built. No block is final without the slow validator, and it [can't tell](../clocks.md#no-protocol-can-do-without-an-assumption) its own slow clock from others' fast ones. A poll can't correct it, since no quorum does without it.

| Way out | What it gives up |
|---|---|
| It accepts the jump | Fast clocks and liars could settle and expire trades early, which can't be undone |
| Blocks carry out what was signed after their time | Backdating: bugs 112 and 247 |
| It accepts a jump as long as the stall that it has itself timed | It helps only if that validator ran throughout. [We tried much the same](../clocks.md#what-we-tried), and a chain whose time was ahead then stayed ahead |

**Test.** `TestTransfersAreOnTimeAfterALongStallThoughEveryQuorumNeedsASlowClock` is expected to fail.
