# Leaves keep no ledger

**The problem.** One outage cost desks almost nothing, but a *return* did. At `c1b0bfa` every validator kept the ledger, so it had to fetch and execute all that it had missed before it could vote,
and 1,600 of them did so at once. With 2,000 validators on 250 cores and 70% of stake connected, desks waited 63 s after a mass return and 62 s after a power cut.

**How we knew.** Not from our own instruments, at first. They counted a validator as connected only once it said that it voted, so the slower the return, the less was owed. They now go by the clock
([bench](bench.md)). The cause was CPU: the same schedule waited 58 s with 250 validators on 32 cores, and 5.0 s with 40. Each earlier gain had brought a heuristic with it: thread priorities, pauses in
serving, a limit on lag.

**What we chose.** Only relays keep a ledger. A leaf keeps its signing record and its newest proof of finality, and sees only headers and certificates. It has nothing to catch up on, so its return does not
depend on how long it was away. All three heuristics are gone. A member that wants to check everything by itself runs an observer.

## Both sides, built

The other side keeps a ledger on every validator, and gives it the best return that we could. It is commit `22b2450`. That branch is in main's history, but none of its code is in main.

- Executing a block also yields its *difference*: the positions and refs that it changed, about 57 bytes a transfer. The header commits to it, and a returning validator applies differences instead of executing blocks.
- Servers share their bandwidth by stake, so the most stake is served first.
- The nonce goes out before the ledger is even loaded, and nobody votes on a stale ledger.

With 250 validators, a million accounts and 3,000 transfers a second on one 32-core machine, one run each:

| | | Leaves' first vote: median, last | Worst wait | Late rows |
|---|---|---|---|---|
| `handover` | before | the last after 79 s | 54.7 s | |
| | every validator with a ledger (`0ed5ead`) | 9.1 s, 12.0 s | 8.8 s | 0 |
| | the same, returning leaves at low priority (`90a369f`) | 14.1 s, 22.6 s | 14.3 s | 55,018 |
| `dark` | before | 6.9 s, 7.0 s | 58.5 s | 0 |
| | every validator with a ledger | 5.7 s, 6.0 s | 63.1 s | 220 |
| `mass-return` | before | 34 s, 37.5 s | 5.5 s | 0 |
| | every validator with a ledger | 14 s, 19.4 s | 15.6 s | 24,337 |
| | the same, at low priority | 12 s, 16.4 s | 12.3 s | 8,017 |

Most of `dark`'s wait is the 45 s without power. The runs at low priority were on a machine that seemed slower.

Without ledgers on the leaves, on 2,000 validators and 252 cores, the same three had no late row. In `handover` the last leaf voted after 5.2 s and the worst wait was 3.3 s. In `mass-return` those were 6.1 and 3.0 s.
[One machine](measurements.md#250-validators-before-and-after) has the runs with 250 validators.

Differences made catching up two to three times quicker, and still missed 10 s. What was left is not replay. Each returning validator must load 2.5 million positions, and write and index every ref that it
missed, and that grows with the absence. The crowd's writes also delayed the votes of those on the same disk. On a machine with a disk four times as fast no row was late, and the last leaf of the mass return voted after
11.6 s, so the rig is partly to blame. It was not run with 2,000 validators. One run of it with 20 validators stalled for 40 s on a loaded machine, and we did not find out why.

A leaf with a ledger also costs 0.030 core and 90 MB when nothing fails, against 0.009 core and 35 MB without.

## Leaves hold no contents either

The plan was for a leaf to drop its ledger but still receive each block's batches, and vote only once it held them. We went further, because those copies would never have been used.

- Every quorum has over a third of all stake in relays. So while under a third is faulty or gone, a live honest relay has each ratified block on disk. `spec/` proves that. Beyond a third, the chain stalls anyway.
- A leaf's copy had no signatures. An archive or an observer could not have used it.
- A leaf would have kept it for a few heights only, so it added nothing to the safety of confirmed data.

Sending it was most of a leaf's cost: it received 168 KB/s, and now receives under 6. It was also much of the code. Feeds, their heartbeats and their failover are gone, and so are previews, proposers that are leaves, and
three layers of rules for when to ask a second peer. And in an outage no vote now waits for a leaf to find a new feed.

## The price, and the relays' share

Fewer validators check results. If relays hold a share `r` of stake, anyone with more than `r − 1/3` among them can have the leaves complete a quorum for false results. That is outside the promise, which covers
under a third, but we want slack. So `relay_stake_percent` is a genesis parameter. These are healthy runs of 2,000 validators at `cef34ee`, and the one at 75 was on fewer cores to a machine:

| `relay_stake_percent` | Relays | Stake that could forge | Mean cost | Mean traffic | p99 |
|---|---|---|---|---|---|
| 67 | 131 | over 33.7% | 0.023 core | 38 KB/s | 2.70 s |
| 75 | 198 | over 41.7% | 0.026 core | 53 KB/s | 2.71 s |
| 80 | 272 | over 46.7% | 0.033 core | 69 KB/s | 2.80 s |

We kept 75. It buys eight points of slack for 0.003 core, and the next five points cost twice that.

Whatever the stake, an honest relay or observer that sees a false block ratified stops and raises an alarm, so a member with its own observer is never fooled.

## What we had wrong

- **A relay attested before it had caught up.** Attesting needs no ledger, so once its nonce was in a block it voted like a leaf. That was safe, but it broke our own rule, and it made a relay's return look
  like 4.9 s when it took 13. A relay now signs nothing while its ledger is stale.
- **We expected the nonce to need the mempool.** It travelled in a batch, which a leaf can no longer read. It now travels in the block itself ([coming-back](coming-back.md)), which is simpler, and no backlog can delay it.
