# Bug 272: after a stall, a quorum that needs a slow clock keeps transfers waiting

**Known issue.** No answer is wrong.

**Cause.** A slow clock refuses a block whose time jumps, so after a stall the chain's time stays behind. No block carries out an instruction that was signed much later than its time. So transfers wait for as long as the stall lasted.
They used to be prompt, and backdated: this is the price of [the signing time](../signing-time.md).

**Fix.** In part. A slow clock that has run through the stall counts on from the last time that it saw ratified, and votes for a jump once it has counted as much. `spec/checks/counting.smt2` proves that this never puts the chain's time further ahead than it has been.
It counts only through a stall, and keeps the count for 8 heights. Otherwise fast proposers could keep a chain ahead whose clocks were being set right, which is why [a chain clock](../clocks.md#what-we-tried) was given up.

**Cost.** If the chain's time is ahead already, and then stalls, a fast or faulty proposer can keep that lead across the stall, unless a poll has shown the others the time. The lead used to shrink by the stall's length.

**Not mended.** If the slow clocks had already held the chain's time back by over two intervals, a jump to the true time is beyond their count, and is still refused. Proposers would have to offer a smaller jump too.

**Why the rest must fail.** In the marked test S, with 15% of stake, starts with a clock that is behind the tip's time `T`. The 60% beside it offer a block of `T` + 20 s, and 25% is away.
In another world it is `T` + 1 s. S has just restarted, the 25% have right clocks, and the 60% and the desk are faulty or 19 s fast. Honest clocks that are not fast hold 40%, so no block may be dated ahead, and only S can refuse.
S has the same disk, clock and messages in both, so it refuses in both. And a block that it accepts can't carry out what was signed 20 s later without backdating it. So the 10 s and the two promises about time can't all hold. Its status says that its clock is wrong.

**Test.** `TestTransfersAreOnTimeAfterAStallThatTheSlowClocksHaveRunThrough` failed in all nine cases before. `TestASlowClockRatifiesAJumpOnlyOnceItHasCountedAsFar` and `TestAChainsTimeThatRanAheadLosesItsLeadThoughSomeClocksStayFast` hold its bounds. For a clock that starts during the stall, `TestTransfersAreOnTimeAfterALongStallThoughEveryQuorumNeedsASlowClock` is expected to fail.

**A jump in a later height.** With the proposers of protocol version 4, three of that test's nine cases failed. The first block after the stall made no jump there. Right clocks then opened each height at once, and slow ones an interval later. The slow validators' counts allowed every jump, but their ledger nodes refused it as censorship, for lacking batches that were cut after it was proposed. So a candidate that only the count allows now owes what waited when the height was entered. That excuses up to an interval's batches, at slow clocks alone, for 8 heights after a stall. `TestTheSameHoldsWithOtherProposers` failed without that.
