# Bug 113: a censor with several members' keys can use up a batcher's claims

**Ended by [lanes](../lanes.md):** there are no claims to use up, and every block owes the express lanes all that they hold. The test is `TestNoBlockThatACensorFillsMayLeaveOutAQuietMember`. What follows is about the mempool of `96af0dd7`.

**It was a known issue.** An attacker who has several members' keys, and proposes about eight blocks of transfers in a row, can leave other members' transfers out until an honest validator proposes. No answer is wrong. The operators can suspend the members whose transfers fill those blocks.

**Found by.** A review of the fix for bug 76.

**How it showed.** In the mempool's model, with nine members' keys and a transfer from each. By argument about three keys are enough, with larger amounts. We have not measured a wait.

**Cause.** It came with [claims](bug-76-outlast-canvass.md). A block owes a place only to a batch with a claim, and a batch holds its number until a block takes it. But a block that is full of some members' transfers owes no place to more of theirs.
One member thus holds 24 of an honest batcher's numbers. Each further member is first left out of a block, gets one of the eight spare numbers for that, and then joins those that fill the blocks.

**Fix.** None yet. No reserve of a fixed size is enough, so a batcher must be able to take a number back. A claim could name the height at which it was made, and count only for the next few blocks, both for what is owed and for doubles.
That changes the format, and judges and proposers who are a height apart must still agree.

We worked that design out, and did not build it. Judges need not agree on a height, if a double is two claims with the same number *and* date, and a judge insists only on a claim that has not lapsed by its own tip.
But each date that still counts adds to what a liar can make a proposer fetch, so a batcher could have only about one new number for each block. All that it batches again would share that one batch, and two keys are enough to make a block
[owe such a batch nothing](bug-122-a-transfer-shares-a-censors-batch.md). The test would pass, and the censor would go on. So that bug must be mended first.

**Test.** `TestNoBlockThatACensorFillsMayLeaveOutAQuietMember`.
