# Bug 734: a validator checks more signatures than its budget allows

**Found by** new seeds of the simulator.

**How it shows.** In a run with rival blocks and emptied directories, one validator went over the judge's budget. The run stops there.

**Cause.** Not traced, and no fix was tried. `a91b0975` fails on that seed too.

**Test.** `TestRivalBlocksCostNoMoreChecksThanTheBudget` fails at `76608ced`. Its seed has gone another way since, so it no longer shows the bug. It must still break no other promise.
