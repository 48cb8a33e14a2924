# A rehearsal of `make promises` and `make faults`

Both ran on six cores of a busy 2.8 GHz Xeon, so their waits say little. No run had a wrong outcome, a loss or a crash.

## `make promises`, with seed 9301

| Build | Passed | Failed |
|---|---|---|
| `2adf9fcb` | `pruning`, `night-desks`, `bucket`, `standbys`, `collateral`, `governance`, `crowd`, `lasting-debts` | None. We then changed the scripts under the run by mistake, and stopped it |
| `4dfd4259`, with the merged checker | `set-cutoffs`, `stampede`, `frozen`, `rot`, `collateral`, `lasting-debts` | `long-stall` broke `flat-stall`: two validators' traffic grew by a fifth (bug 691). `night-desks` broke `commands-in-time`: four modifications waited for a night of 17.5 s (bug 666) |

## `make faults`

With its own 100 validators and 3,000 rows a second, six cores are too few. We began it twice, and seven of its eight trials had late rows, `healthy` among them. The bench's process was starved, and sent up to 14 s late.

With 40 validators and 1,000 a second, `4dfd4259` ran the first 32 trials, and 25 passed. These had late rows, and no other fault:

| Trial | Worst wait |
|---|---|
| `kill-smallest`, `pause-smallest` | 30 s |
| `flood-smallest`, `mass-return` | 19 to 20 s |
| `kill-roles`, `pause-region`, `pause-roles` | 12 to 18 s |

We traced only `pause-smallest`: [3,600 handshakes ended at once](backlogs-and-returns.md#the-silences) as the relays came back. Redials are now paced, and it then waited 9.6 s. The others were not played again, and the random schedules not at all.
