# The last check: the promises, recorded under faults

A model that had written none of the code listed the promises, recorded what clients sent and got while real nodes failed, and judged that record. All ran on a shared 2.8 GHz Xeon, without AVX-512.

**No run had a wrong answer, a lost receipt or a leak.** It found three faults, all where a restart of the network meets another new feature, and one promise that had been weakened with no open bug.

| Bug | What | State |
|---|---|---|
| [1375](bugs/bug-1375-an-agent-never-started-after-a-restart.md) | The agent of locks never started again after a restart | mended |
| [1376](bugs/bug-1376-a-restore-saved-no-handovers.md) | After a change of the table, no restart could be drafted from a bucket's ledger | mended |
| [1378](bugs/bug-1378-a-new-client-blamed-relays-for-a-restart.md) | A new client gave up on old refs just after a restart | mended |
| [1377](bugs/bug-1377-many-funded-trades-wait-longer.md) | Hostile members delay funded trades by 8 s, where it was 2 s | **open** |

## The promises, and how each was checked

[The specification](../docs/specification/promises.md) lists them all, and `make promises` has a check for most. The brief's four come first here. The last column is what our own judge held against the members' proven histories.

| Promise | Our check |
|---|---|
| What is confirmed is never reversed | Every receipt that a desk got is in its member's history at the end, with the terms that were sent |
| One chain, and no final height falls | Both processes of every node, and the observer, were asked 2.5 times a second |
| Attested and final are not blurred, and iteration 0 stands | Each such block that a node reported is the final one |
| Under 10 s with 70%, and a safe stall | Every wait, and no receipt for anything sent in a stall |
| The ledger's rules | No overdraft, supply conserved, one ending, terms moved once, nothing early, late or on hold, groups whole, no repo dropped |
| Netting in slices, and transfers that pass the clock | Each history is replayed in the *clock's* order too. No position is then negative, and each transfer that was refused as short was short |
| A read is fresh or fails | Positions, forecasts and holders are no older than any receipt that any desk held before, and equal the history at their height |
| A forecast | It adds up, opens with the balance, and for one member has exactly the open payments |
| Locks | By a mock bank's own record, each is paid at most once, and delivered if and only if it is paid. The agent is killed every few seconds |
| `serve` | Its stream, read on from a cursor through kills, is the history line for line. So are its answers |
| Aliases and approved relays | No client's name is on any node's disk or in its log. No ref is on a leaf's, or readable in the bucket. The same search finds both on a relay |
| A supervisor and a default | Others are refused its reads. Nothing moves for what is frozen or suspended. A close-out ends all of the defaulter's trades, and no others |
| Approved builds | `build check` and `build approve` refuse too early, and pass later. With too few approved builds, nothing is confirmed |
| A restart | No client gets a new receipt before its owner confirms. Without a declared loss none is undone, and with one, none below the base |
| Evidence, and crashes | Only liars are named, and no process ends by itself |

## What is weaker than at `76608ced`

| Promise | Then | Now | Verdict |
|---|---|---|---|
| Ten hostile members delay a funded trade | 2 s | 2 s for a sender's first 91 | A real loss from 1,489 on: bug 1377 |
| And other trades | 10 s | 30 s | The same bug |
| Any number delay a funded trade | 6 s | 2 s, for 91 | Stronger. The old figure had that condition too, in the journal |
| Forging a block takes | 41.7% | 37.5% | Chosen, and the changelog has the way back. The brief's third holds |
| Lost disks that lose a block, beside a malicious third | 8.3% | 4.2% | The same |
| Never reversed | No exception | But by a restart that rests on the operators | Chosen. The old `forks_resolved_to` undid receipts too, and more quietly |
| Priority in netting | No trade is passed over that a bounded search could settle | A senior comes before juniors, unless they are a circle | Chosen. It promises no search, and adds age, groups and parts |
| A standby takes over | Also from a slow or cut-off ledger node, and hands back | Only from one that ends or is silent | Chosen, and in the changelog |
| A change of stakes takes effect | With 70% connected | And once its new relays are ready | It could stop all transfers before |
| Bugs 413 and 415 | Open | Rules | Chosen |

## The record

Nine validators, of which five are approved relays, make blocks of 250 ms that pace themselves. One relay has a standby, two share a bucket in SeaweedFS, and a member has an observer. Go clients send about 100 instructions of every kind a second, and *nights* of 40,000 trades that fall due together. Beside them run the agent, `serve` with aliases, readers, coupons and a supervisor.

The faults hit up to 30% of stake: kills, power cuts that drop what was not synced, pauses, dropped packets, empty and old disks, clocks that are off by 5 s to a day, eleven kinds of liars, and ledger nodes that compute wrong results. There are also stalls, a power cut of all, and a frozen store. Each network ends with a restart, for a lost third or from the bucket alone. Nights meet a default, a freeze, a power cut, lost disks, a stall and the restart.

The judge has up to 57 checks. We falsified a record in 18 ways, and each broke the check that it should.

| Build | Seed | Instructions | Worst wait with 70% | Result |
|---|---|---|---|---|
| `383ca317` | 1 | 48,600 | 3.0 s | Bug 1375 |
| `383ca317` | 2 | | | Bug 1376 ended it, so it was not judged |
| `0ad748d0` | 4 | 57,700 | 2.6 s | Bug 1378 |
| `0ad748d0` | 5 | 222,600 | 13.0 s | Late, by our mistake: two stores shared sockets, so two relays got no bucket key, and their ledger nodes never ran |
| `4a015549` | 81010 | 4,900 | 0.7 s | Kept |
| `4a015549` | 81011 | 225,200 | 7.3 s | Kept. Two nights shared a seed and a file by our mistake, so their desks' record was not judged |
| `4a015549` | 81012 | 59,000 | 4.4 s | Kept |
| `f79cb015`, after the last fix | 81050 | 5,700 | 1.7 s | Kept |
| `f79cb015` | 81051 | 223,900 | 5.3 s | Kept |
| `f79cb015` | 81052 | 59,900 | 9.9 s | Kept, but narrowly. These three shared eight cores, and we did not trace that wait |

The judge was wrong twice. It read a frozen bond from the wrong field. And it took a lock for a frozen *buyer* for a movement, though nothing reaches the buyer then. It now checks that no payment starts for one.

Two things are as documented, and worth knowing:

- **A declared loss cost five buyers their payment,** in three runs. The bank had paid for locks that the restart gave up, and on the kept chain those lapsed, expired or never came. No ledger can take that back, and [the manual](../docs/outside.md#running-an-agent) now says to look for them.
- **Reads waited 15 s while transfers took 3 s.** A quarter of stake was down, another relay's ledger node too, and a third relay was on its standby, which desks don't know. So relays with under a third of stake could answer.

## `make promises`

First we played nine cases on `e4417e40`, with seed 81001, on four cores that also built and tested. Then all 15 on `4a8d3308`, with seed 81020, three at a time on 12 cores that simulations filled at a low priority. **The command failed:** 11 cases passed, and four did not.

| Case | `e4417e40`: worst wait | `4a8d3308` | Cause |
|---|---|---|---|
| `night-desks` | **16.7 s** | **14.1 s** | Bug 666: five and three modifications awaited their turn behind the night |
| `long-stall` | **`flat-stall`** | **`flat-stall`** | Bug 691: some relays' traffic grew |
| `pruning` | | **66.7 s** | The disk, below |
| `standbys` | **One not ready** | **21.4 s, and two not ready** | The first time bug 714: an archive's standby was still repairing after 10 s. The second time the disk |
| `governance` | **18.4 s** | 5.1 s | Probably the disk: storing a block took 0.5 s in place of 0.01, and the wait for cores did not rise |
| `frozen` | **10.7 s** | 7.4 s | Bug 77: all ledger nodes started again at once on four full cores |
| `bucket` | 3.8 s | 2.6 s | |
| `rot` | 9.0 s | 4.6 s | |
| `crowd` | 5.1 s | 4.6 s | |
| `collateral` | passed | 7.6 s | |
| `stampede`, `quick`, `default`, `lasting-debts`, `set-cutoffs` | | 5.1, 3.0, 2.7, 2.7 and 2.0 s | |

**The disk** was shared with other work. A probe's `fsync` took 3 ms as a rule, and 0.7 to 1.5 s for exactly the seconds in which `pruning` and `standbys` were late. Blocks then executed in 4 ms, and took over a second to store. To test that, we played both with the same seed in memory, where they passed, with 1.9 and 6.6 s. Those runs trace the cause, and don't replace the failures. They show that one slow disk under *all* validators makes a block take ten or more of its syncs.

**A standby runs a second behind.** It asks its twin for a block just before that has stored it, and then rests for 1 s. Its repairs wait meanwhile, so they get half of the time. We did not change that.

**`flat-disk` had gone unexercised.** Checkpoints now count in seconds, so no relay pruned within the case `pruning`. It is now half as long again, with checkpoints twice as often. On `f79cb015`, with seed 81040 and in memory, it kept `flat-disk`, and waited 3.1 s at worst.
But **it broke `feeds`.** The checker asked each node once, a second after it had restarted them all, and now only the archives had whole feeds. Started again from that data, each archive said "retry in 1s" for a moment, and then gave all 138,355 outcomes of the member that we asked for. The checker now asks for up to 10 s. A second reader found the longer case as strict, and had all members share one deadline.

Played again with seed 81030, `pruning` kept `feeds` and `flat-disk`, but **broke `accounts`, `coupons` and `statements`** from 401 s on. The story's issuer had sold all its bonds in the longer run: it expected a holding of -4,536, and the ledger rightly answered `short of securities`. We read the first failures of each check, and not all 133. The issuer now has twice as many bonds. Only `quick` has been played since, and nobody has reviewed that line.
The script also ran seven cases at once, however few cores it was allowed.

## The five workloads

Each ran on 64 validators at its full rate, on 12 cores, with the nodes' data in memory. All passed, with no late row and no broken check.

| Workload | Build | Rows | Worst wait |
|---|---|---|---|
| `tag-team` | `4a8d3308` | 330,000 | 4.8 s |
| `cutoff-whales` | `4a8d3308` | 750,000 | 4.6 s |
| `tail-stampede` | `4a8d3308` | 867,000 | 4.2 s |
| `split-brain` | `f79cb015` | 615,000 | 8.9 s under censorship, and 30 s through a stall |
| `blackout` | `f79cb015` | 771,000 | 41 s through a stall |

We stopped a first run of `split-brain` after 230 of its 260 s, to free the machine. It was not judged.

## Not checked

The agent paying on a second network, the gateway and the TypeScript client were in none of our own records. Nor were a fork, a repayment, pledges, or any network of version 3. The judge trusts the client to verify proofs, and doesn't know whether netting chose by priority.
