# Bug 300: the audit found late receipts in a deep book

**Known issue.** No answer was wrong.

**How it showed.** At `d2a52d7b`, on 100 validators and 28 cores, with seed 8837. No row was late by the bench's rule, and no immediate transfer waited over 3.3 s. But the audit's `ten-seconds` failed in 597 of 2,779,807 cases.

**Cause.** Not traced, since we kept no record of the run. We guess that these were first receipts of waiting trades, which the bench's rule doesn't time. Two runs at full size kept that promise.

It did not show at a fiftieth of the size, on ten validators with that seed: the worst of 55,597 waits took 2.4 s.

**Reproduced** at full size, on four equal validators and 12 clients that shared four cores of a busy machine. `ten-seconds` failed in 687,179 of 2,779,850 cases, and the first were first receipts of waiting trades, as we had guessed. They began with no fault, at 1.4 million open trades, while 10,000 more came each second. Ledger nodes had risen from 0.5 to 0.8 of a core each, so the cores were full. Ordinary transfers then waited up to 28 s, and about 3 s once the backlog had gone. At an eighth of the size, on 12 validators, the chain kept its pace as the book filled.

So this may be bug 77's want of cores. We have not traced why the work rises, and have tried no fix.

**Test.** `TestFirstReceiptsAreOnTimeAsADeepBookFills` plays that load without its faults, and is expected to fail. It runs only with `DEEP_BOOK_SCALE` set, and has not itself been run at full scale.
