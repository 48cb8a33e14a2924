# Bug 451: queries delay a hold

An independent model-run test of the desks' commands found it. Behind 200 queries on a day of 20,000 transfers, a hold took 21 s. Behind 100,000 files it took 9 to 12 s.

**Cause.** One turn answered all queries, took all that was no instruction, and read every stuck message again. A turn that claimed more files also took 256 instructions. A repeat of the trade's instruction made its hold wait for room.

**Fix.** A turn answers four queries, and tries 256 messages of each other class, but every hold and cancellation. It takes no new instruction until all listed files are claimed, and looks through them while it claims.

**Cost.** A very large batch starts later. Every file before a hold must still be renamed and opened, which takes about 3 s for 100,000, and longer on a busy disk.

**Test.** `TestAHoldDoesNotWaitForQueries`, `TestNoKindOfBacklogMakesATurnLong`.

**Still open.** Behind 100,000 files, a hold took 3.9 s once, and 7 to 57 s on starved cores. No test shows that.
