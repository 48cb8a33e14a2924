# Bug 734: a validator checks more signatures than its budget allows

**Found by** new seeds of the simulator.

**How it shows.** In a run with rival blocks and emptied directories, one validator went over the judge's budget. The run stops there.

**Cause.** Traced at `76608ced`, and rivals are not it. The validator had been frozen for 19 s. It then read the messages of 84 heights in 0.7 s, and went through each height in turn, at about 4 checks a height where the budget gives 24. The judge credits a height when the network ratifies it, and keeps no credit, so that of the freeze was gone.

Either the validator should skip to the newest certificate that waits for it, or the judge should charge a held packet as of its arrival. The second changes a limit of a fault test, so it needs someone else's check. Neither was tried.

A relay of four that is frozen for 80 s shows it with the default parameters and no other fault. With 250 ms blocks 30 s do. Among seven validators, such a relay also sent so much after 40 s that another left it unread for 31 ms.

**Test.** `TestAValidatorThatWasFrozenKeepsToItsBudget` is expected to fail. `TestRivalBlocksCostNoMoreChecksThanTheBudget` fails at `76608ced`. Its seed has gone another way since, so it no longer shows the bug. It must still break no other promise.
