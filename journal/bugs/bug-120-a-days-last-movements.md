# Bug 120: a statement of a day that had just ended lacked its last movements

**Found by.** A tester of the clients and connectors, on real processes.

**How it showed.** `tidewater statement --to yesterday`, run at the day's end, left out movements of that day and gave a wrong closing, on 8 days of 8. The next day's statement started after them. In a stall the window was the whole stall.

**Cause.** The period ended at the newest final block if none was dated later. That is right for today. But a day's last closing block becomes final only with the next day's first block.

**Fix.** For a period that has ended by the desk's clock, the command waits for a final block that is dated later. It also finds the period's end before its start, since a block of the day before could become final in between, and be counted in the wrong day.

**Cost.** Such a statement waits for a block, and in a stall fails after a minute.

**Rerun.** None of 8 days was wrong, and in a stall the command failed with its new message 3 times of 3.

**What the fix left.** The opening of a day that had just begun lacked the last movements of the day before, on 5 days of 5. The command now waits for the chain to pass the period's start too, if that has passed. Then none of 5 was wrong. So in a stall over midnight, today's statement fails as well.

**Test.** `TestNoStatementIsGivenForADayThatHasEndedButMayStillGetMovements`
