# Bug 578: cancellations that are signed before a repo's opening is final make it a sale

**Found by** an independent model-run test of the fix of bug 548, on real processes.

**How it shows.** The opening's block is proposed, and the chain stalls. Both desks still see "awaiting date", and cancel. The repo opens, and its closing leg is cancelled. With no fault it hit 1 or 2 of 16 repos that were cancelled as their cash came.

**Cause.** `isTooLateFor` compares the signing time with the block's time, which is that of its proposal. Nobody can know of the opening until it is final.

**Not tried.** A request should name the leg that it is for, which changes signed bytes.

**Test.** `TestCancellationsSignedBeforeAnOpeningIsFinalLeaveTheClosingLeg`, marked as expected to fail.
