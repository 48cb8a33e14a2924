# Release 0.4: the cases of all known bugs

A model-run check, by one that had written none of the code. A *case* is a script, kept outside this repository, that shows one reported bug on real processes.

**One mended bug had come back:** an archive under repair could not prove who had signed a later transfer. That is [bug 1980](bugs/bug-1980-later-refs-lost-their-place-in-a-repair.md), which is now mended. No case showed a wrong answer that the known issues lack. **Two cases gave no verdict,** those of bugs 401 and 402.

## Method

All 312 listed cases were played, five or six at a time, each in namespaces of its own and most on three or four cores. Other jobs kept those cores full, with a load of 70 to 240 on 32. The data was in memory, so a sync cost nothing. Most cases ran once.

| Build | Cases | Right | Show | Not set up |
|---|---|---|---|---|
| `94f692b5` | 311 | 288 | 6 | 17 |
| `19158f4b`: restarts, forks, standbys, holds and voids, and the black start | 49 | 46 | 1 | 2 |
| `9a1e7c1c`: restarts and forks again, and the case of bug 435 | 18 | 17 | 0 | 1 |

The table counts each case's first run on a build, unchanged.

## Cases that show

| Bug | What it was | Again |
|---|---|---|
| 435 | **It was back,** as bug 1980. It showed in four runs of four, and in none of two on release 0.3 | Right in three runs of three on `9a1e7c1c` |
| 1441 | Starved. At 85,000 a second no payment was refused, but 2.4 million were late, and 58,000 were unanswered when the bench gave up | Right at 30,000 a second, as was its control. The case says to lower the rate so. We did not try the control at 85,000 |
| 1518 | Starved: 37,821 late rows on three cores | None on eight, with a worst wait of 7.4 s |
| 1528 | Open. 429,881 late rows at a load of over 200, and no wrong one | 5,091 at a load of about 80. The backlog took 27.5 s, the night 77 s, and the worst ordinary wait 97 s |
| 1529 | Open. In the simulator, the worst wait was 13.9 s | |
| 518 | A listed limit | |

## Cases that could not be set up

An adapted copy changes only what the table says, and keeps the case's verdict.

| Bug | Why | Adapted | Then |
|---|---|---|---|
| 426, 432, 434, 445 | Pruning waits for the oldest of 32 checkpoints, as in 0.3 | `checkpoint_interval=4`, and a longer wait for pruning | All right |
| 452, 453, and two of 454 | No pruning in time, as for one of them on 0.3 here. By our reading, segments that fill within seconds still point into the first | Twice the filling, with pauses, and a longer wait. Longer days for 453, whose trade had otherwise lapsed, and was truly denied | Three right. A late link is still rejected, which is bug 1454, and listed |
| 438 | An archive now gets its mark with its first block (bug 673) | It waits for the mark | Right |
| 1433 | That too, and `serve` now refuses refs that begin with a figure | That too, and refs with a letter | Right |
| 443 | The old build must be approved first | It is approved | Right |
| 519 | `init` refuses a key that has been used | The key's mark is removed | Right |
| 404 | Too slow to enter its trades | `DAY=120s`, as it asks | Right |
| 1495 | A former operator's key is now refused | The present operator signs | Right |
| 1508 | The command now refuses to drop the upgrade | A refusal that names the flag passes, if the upgrade then takes effect | Right |
| 1516 | Its block is no longer slow | **A patched build** sleeps in a block. That is weaker evidence, though it also demands a later payment | Right |
| 401 | Its second side came too soon, or the night ended first | A later side, and up to a million trades | **No verdict** in five runs. The script `bug-401` guards it |
| 402 | The clock no longer lags once its debts have entered, even with 900,000 trades | | **No verdict.** It has two tests |

The case in which `verify` called a kept transfer given up failed to set up in one run of five. Its `status` came before any node had seen the restarted chain move, and ended as unconfirmed. The other four were right.

The copies for bugs 519, 1495, 1508 and 1516 were written by others. We judged the first three as strict as their originals. We wrote the others, and a second model-run reader judged them as strict, by reading.

## Besides

- The cases of bugs 425 and 435 may pass just because nothing was pruned. With `checkpoint_interval=4`, that of 425 was right, and that of 435 is among the runs above. A copy of the case of many voids, with 200,000 for 120,000, was right.
- Six scripts are on no list. Two were right, three show what the known issues or the specification say (bugs 83, 413 and 518), and one no longer builds, since its test is now in `internal/ledgernode/observer`.
- Once, the bench's line of progress gave a wait of −3,580 s. We did not trace that.

## Not run

No case ran on a real disk, on idle cores, or on any commit after `9a1e7c1c`. Cases outside the last two rows of the first table ran only on `94f692b5`. Controls were not played, but for bug 1441.
