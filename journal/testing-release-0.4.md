# Testing release 0.4

All of it was model-run, on one machine of 32 cores, with the programs as separate processes. No tester had written what it tested.

**Three tests of release 0.3,** of 42 to 53 minutes each, looked for bugs that were not yet listed.

| Part | A | B | C |
|---|---|---|---|
| The core | 2 | 0 | 2 |
| Clients and connectors | 5 | 2 | 3 |
| The operators' tools | 1 | 7 | 1 |

The core's tester checked about 55,000 answers and 13,000 reads from eight runs under faults. No receipt was reversed, and no position was wrong.

**Each fix then went to a new tester,** for 10 to 25 minutes. A find that is only the rest of a bug which was called mended counts too.

| The fixes | A | B | C | Of those, caused by a fix |
|---|---|---|---|---|
| Reads, committees and rights | 1 | 3 | 0 | 2 |
| Restarts | 1 | 4 | 1 | 3 |
| The ledger's rules | 0 | 0 | 1 | 1 |
| What desks are shown | 2 | 3 | 1 | 1 |
| The agent | 3 | 0 | 2 | 2 |
| Buckets and `restart lost` | 3 | 2 | 1 | 3 |
| The gateway | 1 | 1 | 1 | 2 |
| Backlogs and memory | 1 | 0 | 0 | 1 |
| Second fixes: the agent and refs | 2 | 0 | 1 | 1 |
| Second fixes: restarts | 0 | 2 | 0 | 1 |
| Second fixes: reads | 2 | 2 | 2 | 2 |
| Second fixes: `restart lost` | 2 | 0 | 1 | 3 |
| Third fixes: the agent, the gateway, restarts and rations | 2 | 0 | 0 | 0 |
| Third fixes: renewals and operators' refs, for only 7 minutes | 0 | 0 | 0 | 0 |

**Leads of the last of these.** `hold` refuses one's own number as `--target-sender`, unlike `cancel` and `release`. A repeated ref gives a cosigner who never used it the first sender's old receipt. And, by reading only, a renewal's `CANCEL` line could share its ref with a `VOID`.

**What that shows.** The ledger's rules, which have a second ledger and recorded days to be compared with, came through almost clean. Everywhere else each tester found more, and over a third of that had been caused by a fix. Most lay where a program must guess what its owner meant: whether a command is a repeat, what to renew after a restart, and whether a file has been restored. Those need a fact on the ledger, and not a better guess.
