# Bug 272: after a stall, a quorum that needs a slow clock keeps transfers waiting

**Known issue.** No answer is wrong.

**Cause.** A slow clock refuses a block whose time jumps, so after a stall the chain's time stays behind. No block carries out an instruction that was signed much later than its time. So transfers wait for as long as the stall lasted.
They used to be prompt, and backdated: this is the price of [the signing time](../signing-time.md).

**Test.** `TestTransfersAreOnTimeAfterALongStallThoughEveryQuorumNeedsASlowClock` is expected to fail.
