# The slowest returns

**The problem.** On the peak day at full size, 59 relays lost power for 25 s. The slowest was back after 30 s, and after 63 s with 400 ms blocks, where we want 20. We read those runs' logs, timelines and profiles.

**The answer.** One relay in each run missed 20 s, and each was on a robbed host. We mended two things that added to that. **Neither has been run at full size, and a relay that replays hardly faster than the chain moves is as slow as before.**

## What the records show

| Run | Median | Second slowest | Slowest | Stolen from its two cores, in the first 15 s |
|---|---|---|---|---|
| `2adf9fcb`, 2 s blocks | 6.3 s | 14.0 s | 30.2 s | 0.74 |
| `995ff199`, 400 ms blocks | 10.5 s | 19.2 s | 63.4 s | 0.55 |
| `995ff199`, standard deployment | 13.0 s | 22.8 s | 52.4 s | 0.34, on a full host. Its ledger took about 16 s to open |

The first two had imported their second checkpoint 12 and 15 s after they started. The rest was chasing the head, with batches that the mempool already had. The ledger node got about 0.55 core, and three of its threads waited for one.

- With 2 s blocks, it stored a block every 1.6 s, and one came every 1.9 s. Afterwards it took 0.9 s to execute a live one.
- With short blocks, replaying had only 2.0 s of the 5.9 in its profile. **Desks' handshakes had 1.2 s,** and their calls more: [bug 1270](bugs/bug-1270-desks-redialled-a-returning-relay.md). It is the twelfth largest relay. In the profiles of five other returning relays they had 1 to 3%.
- It then listed each block with a request of its own, and stayed about 2 s behind for the last 10 s. That led us to [bug 1271](bugs/bug-1271-a-new-block-waited-for-an-inquiry.md) and [bug 1272](bugs/bug-1272-a-slow-relay-chases-short-blocks.md). The records can't tell them from a lack of cores.

**It was not priority,** which is the usual one after 6 s, nor the source of a checkpoint. The black start's 82 s is unexplained, since its raw records were not kept.

**A usual return** with short blocks opens its ledger in 2.5 s, and takes two checkpoints. Each takes 1 to 3.5 s to fetch. That is what the serving budget allows: 59 relays want 23 MB each, and 139 give 3.2 MB a second (computed).

## What the two changes gain

| | Before | After |
|---|---|---|
| 1270: one desk's calls in 30 s to a relay that is catching up | 38 | 8 or 9 |
| 1271: two heights every 400 ms, replayed in 200 ms, on the package's simulated network | Not level in 20 s | 0.8 s |
| The same, replayed in 250 ms | Not level | Not level |

We also played both together with `tidelab sim play`: 64 validators, 400 rows a second, and 12 relays without power for 14 s. "Never" is not within the run's last 24 s.

| Interval, `--row-weight`, `--computers`, other flags | Seeds | Slowest return before, s | After |
|---|---|---|---|
| 250 ms, 20, 64 | 3 | 3, 2.5, 2.5 | 2.5, 3, 2.5 |
| 400 ms, 40, 32 | 3 | 8.5, 8, 9 | 9, 8, 8.5 |
| 400 ms, 40, 16, `--slowness 2` | 3 | Never | Never |
| 250 ms, 30, 64, `--spread 12` | 9 | 15.5, 14.5, 16.5, 24.5, and five times never | 14.5, 14.5, 11, 14, and five times never |

So the gain shows only where a few machines are much slower than the chain. In those nine pairs the desks' p99 was from 0.63 s better to 0.49 s worse, and 0.06 s worse on average.

## Not tried

- **Weighing a jump by measured times.** It expects to fetch changes in well under a second, and they take about 2. Third jumps seem to have cost healthy relays a second. But it underrates a robbed host's replay by as much, and there a jump gained 2 s. Both sides must be measured, or neither.
- **Newer checkpoints.** With short blocks those on offer were 16 or 24 heights apart. A relay that opened early took an old one, and then another.
