# Returning on a third of a core

**The problem.** A relay counts as connected 10 s after it starts, or 30 s if it lost its disk. On 2,000 validators, where relays get 0.2 to 0.9 core, about half of the restarts under `sleepers` and `blackouts`
missed that, and some relays never caught up. [The first design](catching-up.md) had been timed on a whole core, with plain transfers and a chain that waited.

## Where the time went

We had thought that replaying was too slow. But a relay that was away for a minute fetched about 10 MB of blocks, and meanwhile took in 50 to 70 MB of signed batches. In a profile of returning relays on one machine,
checking desks' signatures took more time than replaying, which was under a quarter. Nearly all of those batches were final before the relay could vote.

With that gone, replaying was most of what was left. Jumping to a checkpoint could not help: at an interval of 64, the newest that a block vouches for is 32 to 96 heights old, so after a minute's absence it was usually
no newer than the relay's own ledger. And the rule for jumping put a row at 3 µs and a piece at 115 ms. We measured 6 µs or more, and about 30 ms.

## What we did

1. **The mempool rests while the relay catches up.** It keeps what it is sent, unchecked, and lends it to catch-up. It asks for nothing. What is not final by the end is checked then.
2. **A checkpoint every 16 heights,** and costs for the jump that match the measurements. Blocks wait for the manifest, so none is fetched and then jumped over.
3. **A relay that isn't voting catches up at once.** It used to leave a lag of under 16 heights to consensus, which checks signatures, and on 2,000 validators that lost 2 to 4 s.

The trial has 100 validators, 27 of them relays, on 12 shared cores that they fill, so a relay gets about 0.35 core. There are a million accounts and 3,000 rows a second with `--lifecycle 0.3`. Thirteen relays lose power
for 56 s, with a burst of 12,000 a second during their absence and another as they return. Each row is one run, and others were using the machine.

| | First vote of the ten with their disks: median, last | Late rows |
|---|---|---|
| Before, at `c729de6` | 34.4 s, 35.3 s | 30,012 |
| The mempool rests | 23.5 s, 25.6 s | 6,593 |
| And jumps at their real cost, with an interval of 32 | 15.0 s, 17.4 s | 37,377 |
| The same with 16, when the checkpoint was 9 heights old | 10.9 s, 11.9 s | 889 |
| With [cheaper execution](execution.md), when it was mostly 23 heights old | 10.8 s, 12.5 s | 0 |
| With the repairs to busy relays of `d609ccf` | 9.8 s, 11.0 s | 338 |
| With step 3, and the rate for gaps below | 10.3 s, 13.1 s | 172 |

The late rows say more about the machine, which is at its limit, than about these changes. Step 3 shows no gain here, where the lag is long enough not to need it.
**A return now takes about 4 s of processor time.** So it fits 10 s on half a core, just misses on a third, and takes 15 s or more on a quarter.

On 2,000 validators with 22 to each pair of cores, at `fa38ca9` and so before step 3, we counted the restarts under `sleepers` of validators that held a ledger. Of 62 with lost disks 2 missed, and of 31 with their disks 11.
The slowest that we traced got 0.2 to 0.3 core.

## What it costs

- **A checkpoint takes 0.19 s and 25 MB of writing, four times as often.** That was 2.8% of a starved relay's time over a whole interval, and 7 to 10% in ten seconds that held one. Putting it off while blocks are full would not help:
  most of the cost is hashing, which the next header needs. A ledger of 30 million positions needs a longer interval, and nothing chooses that for the operators.
- **A checkpoint is replaced sooner.** With two kept, a slow fetch could have lost each one before it was finished. Relays now keep eight, which is the same two minutes, and a second jump is taken to be as slow as the first.
- **Jumps leave gaps.** On 2,000 validators, 99 relays filled theirs at 190 MB a second in all, while the chain had a backlog. Gaps are now filled at 2 MiB a second, so an archive says `repairing` for longer.

## What we had wrong

**A jump is not always quicker, even when it is less work.** When four relays in five return, the few that stayed must send each of them twice the bytes. The cost of a jump now grows with the share of relays that lack the checkpoint.
These are seconds to be level in `BenchmarkReturn`, with three million positions, for relays that kept their disks. Each is one run, and the last two rows also have the cheaper execution.

| | Alone | In the crowd | In the crowd, on half a core |
|---|---|---|---|
| Before | 4.2 | 7.1 | 11.2 |
| Jumping whenever it is less work | 3.6 | 7.9 | 10.3 |
| Allowing for the crowd (kept) | 3.5 | 6.2 | 8.2 |

## Not done

- **Reading the ledger faster,** with varints taken a word at a time and accounts spelt in order, saved 15% of 0.3 s. We dropped it.
- **Not opening its own ledger when it is going to jump** would save a fifth of a return. But consensus would have to start without knowing the relay's height.
- **Checkpoints by the work done, and not by the height,** would suit any size of ledger and any load. That changes the protocol.
- **After everything loses power,** the chain waits for the slowest relay that the quorum needs. That relay opens its ledger, then connects, and then waits 2.6 s to see that the chain has stalled: 7, 1 and 2.6 s on the
  slowest machines. Peers could tell it that they have waited already. But that wait is what protects a validator whose signing record was rolled back, so we left it.
