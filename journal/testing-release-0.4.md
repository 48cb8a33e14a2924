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

## Standbys, repair, and the wrong answers that were left

Three testers had 38 to 50 minutes each on the speed work, version 5 and large loads.

| Part | A | B | C |
|---|---|---|---|
| The core | 0 | 0 | 1 |
| Clients and connectors | 2 | 3 | 0 |
| The operators' tools | 0 | 0 | 2 |

The core's tester judged 3.9 million instructions from 15 runs under faults. It found no lost data, wrong answer, fork or crash. One of the clients' finds had been caused by an earlier fix.

Each fix then went to a new tester, mostly for 14 to 30 minutes.

| The fixes | A | B | C | Of those, caused by a fix |
|---|---|---|---|---|
| Releases, the agent, and lesser bugs | 4 | 0 | 1 | 2 |
| Joint signatures and the operators' changes | 3 | 0 | 1 | 0 |
| Restarts | 2 | 2 | 0 | 2 |
| Repair | 0 | 1 | 1 | 1 |
| Standbys | 0 | 3 | 2 | 4 |
| Censors and floods | 0 | 0 | 0 | 0 |
| Rations | 0 | 1 | 0 | 1 |
| Large members, and second fixes of releases | 2 | 3 | 0 | 4 |
| Second fixes: voids | 1 | 1 | 1 | 2 |
| Second fixes: standbys and repair | 0 | 1 | 1 | 1 |
| Second fixes of restarts, and third of releases | 2 | 1 | 2 | 4 |
| Third fixes: voids | 1 | 1 | 1 | 2 |
| The last fixes, for 9 minutes | 0 | 0 | 1 | 1 |

**What that shows.** Putting a fact on the ledger held better than guessing had: 501 voids raced against joint trades, and exactly one won each time. But 24 of these 40 finds had been caused by a fix. The dating of releases took four tries. An envelope has one time for all its rows, and envelopes land in any order, so every way of parting them traded one wrong order for another. A time for each instruction would end that family, and needs a new signed field.

**Tests that are still looser than their promises.** `tryEveryAttack` lets `pester-relays` and `crowd-tallies` earn bans for their quotas. The twins' property of lateness excuses 2 s, and fails in 17 of 1,200 seeds, of which none was traced to a takeover. No test checks that a standby's count of vain tries is reset.

**Leads.**

- On starved relays, the extra seconder of bug 1518 may add up to a second to the median.
- A liar that names a delivery's source in a refusal could keep that source behind a backlog.
- A hold that goes ahead has its envelope's latest time, which could cancel a release that follows alone. An `OPEN` goes ahead and leaves no copy.
- An approved standby that is cut off keeps its seat beside a barred twin. A twin that hangs while it opens its ledger is never replaced beside a barred standby.
- `GetAdmission`, `GetStatement`, an observer's feed and the console say `not_found` for what the node lacks. Refuted as a wrong answer: see [bug 1812](bugs/bug-1812-a-failing-bucket-denies-an-authorisation.md).
- `user revoke` of an operator's own key, and lines of a file, name no amendment that they drop.
- In version 5, release 0.3's `build check` still calls its build approved.
- Nobody played the rations beside released nodes, the console's fixes, or bugs 1260 and 1840.

## The last round

Three testers had just under an hour each, on `94f692b5`.

| Part | A | B | C | Of those, caused by an earlier fix |
|---|---|---|---|---|
| The core, by a record | 3 | 0 | 2 | 3 |
| Clients and connectors | 1, which the first found too | 0 | 5 | 2 |
| The operators' tools | 2 | 2 | 1 | 2 |

Each fix then went to a new tester, for 13 to 28 minutes, but for the very last, which moved a statement's start by a millisecond. The last four rows are the last check's.

| What they tried | A | B | C | Of those, caused by a fix |
|---|---|---|---|---|
| Holds, voids, claims and the forecast | 0 | 0 | 3 | 2 |
| Restarts | 1 | 3 | 0 | 2 |
| Standbys and observers, and second fixes of holds and claims | 0 | 3 | 1 | 3 |
| Second fixes: restarts and observers, and an archive's index | 1 | 2 | 1 | 3 |
| Third fixes: observers, a keyless repeat and a first statement | 0 | 1 | 1 | 1 |
| [The cases of all known bugs](release-0.4-cases.md) | 0 | 1 | 0 | 1 |
| [Faults](release-0.4-faults.md), [seeds, mutants and fuzzing](release-0.4-seeds.md) | 0 | 0 | 1 | 0 |
| [Full size](release-0.4-at-full-size.md) | 0 | 0 | 0 | 0 |
| The record again | 1 | 0 | 0 | 0 |

**What that shows.** Again no tester made the ledger lose or reverse a transfer, and again fresh testers found wrong answers around it. So more must be expected. Four of the five of rank A that the first three found were in the gateway or after a restart. The 30 minutes' pause of bug 1496 has now caused bugs 1930, 1940 and 1941. Notes at the desk can't follow every name by which a trade is held, which is why bug 1488 is still open after three fixes.

The dating of holds came right once its test landed envelopes in every order against a model of the ledger, and no longer judged the client's own parts. An observer's choice among standbys took three fixes, each of which moved the fault, and bug 1986 is what is left.

**One test was replaced.** `TestAnObserverBelievesInNoBanThatTheChainDoesNotHave` failed once, and not in 96 more runs. It waited for the status to quote each of two relays, which are retried in step, though a status quotes only the last. That cause is inferred. It now counts their calls, and still fails if the observer believes them.

**Size.** Go outside tests and generated code has about 218,000 lines, where release 0.3 had 200,000, which was the aim. A search for unreachable functions found none that could go.

**Leads.**

- With all first machines down, an observer goes by a survey of handovers that has reached nobody.
- Across two gatherings in a stall, an earlier hold can outlast a later release. No order is promised there.
- The agent delivers nothing until it has filed a whole pass of its inbox, which took 100 s for 18,000 answers.
- The gateway confirms no `ISSUE` into an account, and only one side of a transfer between two of a member's accounts.
- A buyer's forecast has no lock's principal. TypeScript throws `TypeError` for an account that is a number.
- In a restart's pause, a repeated file of 1.5 million lines had its first answers after 85 s. One short line also holds back its file's holds.
- `restart install` tells an observer to start, though that needs `restart confirm` too.
- Two mutants of the choice between twins survive the engine's tests: a knock at a standby of release 0.3, and a stuck twin's debt. So does one that never clears `fromStandby` in `catchup`.
- With one of five relays down, `set-stake` takes 30 s, as in release 0.3.
