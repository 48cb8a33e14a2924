# Bug 272: after a stall, a quorum that needs a slow clock keeps transfers waiting

**Known issue.** No answer is wrong.

**Cause.** A slow clock refuses a block whose time jumps, so after a stall the chain's time stays behind. No block carries out an instruction that was signed much later than its time. So transfers wait for as long as the stall lasted.
They used to be prompt, and backdated: this is the price of [the signing time](../signing-time.md).

**Fix.** None yet. A slow clock that has run through the stall could count on from the last times that it saw ratified, and vote for a jump once it has counted as much.

**Why the rest must fail.** In the marked test S, with 15% of stake, starts with a clock that is behind the tip's time `T`. The 60% beside it offer a block of `T` + 20 s, and 25% is away.
In another world it is `T` + 1 s. S has just restarted, the 25% have right clocks, and the 60% and the desk are faulty or 19 s fast. Honest clocks that are not fast hold 40%, so no block may be dated ahead, and only S can refuse.
S has the same disk, clock and messages in both, so it refuses in both. And a block that it accepts can't carry out what was signed 20 s later without backdating it. So the 10 s and the two promises about time can't all hold. Its status says that its clock is wrong.

**Test.** `TestTransfersAreOnTimeAfterALongStallThoughEveryQuorumNeedsASlowClock` is expected to fail.
