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

**Leads of the last of these.** `hold` refuses one's own number as `--target-sender`, unlike `cancel` and `release`. A repeated ref gives a cosigner who never used it the first sender's old receipt. And, by reading only, a renewal's `CANCEL` line could share its ref with a `VOID`. The first and the last were bugs 1820 and 1821. The second is as meant: the sender has used that ref for those terms, so it is a repeat, and the receipt's signers show who signed.

**What that shows.** The ledger's rules, which have a second ledger and recorded days to be compared with, came through almost clean. Everywhere else each tester found more, and over a third of that had been caused by a fix. Most lay where a program must guess what its owner meant: whether a command is a repeat, what to renew after a restart, and whether a file has been restored. Those need a fact on the ledger, and not a better guess.

## The speed work, and the fixes beside it

Seven more testers, none of whom had written what it tested. The first five had about 30 minutes each.

| What they tried | A | B | C | Of those, caused by a change |
|---|---|---|---|---|
| Fixes of eight wrong answers | 3 | 2 | 1 | 1 |
| Loading, the clock and the agenda | 0 | 0 | 0 | 0 |
| Starts, chores and a rolling upgrade | 1 | 0 | 1 | 1 |
| Bans, nods and appeals | 0 | 2 | 0 | 2 |
| The client and the mempool | 0 | 2 | 0 | 0 |
| Second fixes, for 22 minutes | 2 | 1 | 1 | 1 |
| The last fixes, for 11 minutes | 0 | 1 | 0 | 1 |

Our own runs at full size found bug 1734, which a fix had caused.

**Four tests that second readers found looser** are strict again. `TestAHoldIsNotSealedWithItsSendersPayments` goes through the client's own review. The simulator's judge lets a validator that has lost its record be banned only for signing twice, and `tryEveryAttack` checks each ban's reason. `TestABannedPeerThatShowsItsPassGetsNoHandshake` no longer takes silence for a refusal.

**Leads.**

- The grey day may be about a second slower than with release 0.3.
- An archive that was catching up once said `not_found` for an open trade's authorisation.
- Recovery from a damaged checkpoint logs no warning.
- With one relay down and a small `refs_kept`, a request with random refs and an unknown payee took 12 to 14 s, where release 0.3 took 6 s.
- A restarted liar once shed honest relays that reminded it of its own forged vote.
- Very slow execution could pass for slow votes and stretch the window, whose bound on memory no tester reached.
- By calculation, rations would hold a backlog at the desks if over 5% of it awaits its turn.
- Nobody tried spread dials, stand-ins, a peer that lies during a checkpoint's fetch, or the arm64 assembly.
