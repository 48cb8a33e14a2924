# A review of fresh reads and the sending time

A model-run review of [fresh reads](fresh-reads.md) and of [bug 112](bugs/bug-112-a-poll-outvoted-right-clocks.md), by a model that wrote neither. It ran on four cores of a shared Intel Xeon.

## Found

Bugs [880](bugs/bug-880-t-plus-n-by-an-old-calendar.md), [881](bugs/bug-881-an-answer-from-before-the-message.md), [882](bugs/bug-882-an-old-statement-by-default.md) and [883](bugs/bug-883-a-height-opened-while-its-parent-was-fresh.md). All are mended.

The manual blamed only a desk's slow clock for old answers. A chain whose time has run ahead does the same, and so does a faulty proposer, by up to the clock tolerance. Both are now listed. They were read from the code, and not played.

## What held

**Random faults.** A harness of the review's own ran ten validators in three regions, 80 to 160 ms apart, and an observer, with blocks every 2 s. Two desks made transfers. Eleven kinds of fresh read went through the commands, curl and TypeScript, most of them at one node that was paused or killed again and again. None of about 1,800 answers was stale. Nothing failed on the healthy network, or with 30% of stake killed.

| `positions`, in seconds | Median | 90th percentile | Slowest |
|---|---|---|---|
| Healthy | 0.11 | 0.30 | 0.65 |
| The same with `--stale` | 0.10 | 0.17 | 0.23 |
| 30% of stake killed | 0.05 | 0.76 | 1.12 |
| The same with `--stale` | 0.05 | 0.08 | 0.50 |
| Healthy, with the desk 160 ms from every node | 0.58 | 0.68 | 0.73 |
| The same with `--stale` | 0.59 | 0.64 | 0.74 |

**Blocks slower than their interval.** With an interval of 200 ms, three regions and every height in emergency mode, `members` took 0.95 s at the median, and 1.5 s with 30% killed. None failed.

**Full blocks.** While a file of 300,000 lines filled blocks of 1 MiB, and then 16,384 trades fell due, 452 reads took at most 1 s each. None failed, and none of the 334 whose contents were checked was stale.

**A stall.** Every read of the present failed after 10 s, through the commands and curl. Receipts, `authorisation`, a closed statement and the repeats of twelve kinds of command gave their answers. A kept request was not taken, with or without the header, and one that had settled got its receipt. The repeat of a `void` that had worked is undecided in a stall, since it looks for cosigned trades.

**Mixed builds.** Today's commands and TypeScript client read and send through nodes of release 0.2, and fail as stale when those stall. The commands of 0.2 do so through today's nodes, and in a stall get their receipts and no positions.

## The fault tests that were changed

| Test | Verdict |
|---|---|
| The pulse's and the observer's silence | Their mechanisms are gone. `TestEveryReadIsFreshOrFails` plays the same pauses and cuts on real processes, and judges the answers. |
| `fresh_until_ms` | Version 4 refuses every undated call, which is stricter. |
| `TestNothingIsBackdatedThoughARightClockIsCutOff` | It was expected to fail, and its validators have no API. It can't pass by any design. What it showed still holds for a faulty relay, and is listed. |
| The simulator's test of 112 | Its stand-in calls the production rule, so it shows that the rule suffices, and not that the API applies it. The API's own test shows that. |
| API tests that send the time 1 | They test other things, and that time holds nothing back. |
| Stale reads of stopped chains, and the bench's read-back | They assert what they did before. |

Each of four fixes was undone in turn, and a test failed: the client's wait for a fresh block, the node's, the node's holding back of old signatures, and the rule for that in the simulator.

## The console

Three faults of bug 766 were left. A ledger node whose validator has frozen now warns of that, a list goes on past 500 rows, and a closing leg is shown in its own direction. `console-desk.browser.ts` tries each in Chromium. A list still gives no total, since nodes don't count it.

## Not tried

Wrong clocks and a lying node on real processes, a backlog of more than a few seconds, a million rows, and `make test-promises`. The gateway on real processes was left to `TestEveryReadIsFreshOrFails`.
