# From 32,000 rows a second to 49,000

**The problem.** Offered 50,000 rows a second, the standard deployment settled 32,000, and a ledger node took 15 µs a row. The targets are a p99 under 5 s at that rate, and 6 µs.

## What the run showed

We had profiles of 55 ledger nodes, and each machine's counters for each second.

- **The blocks were full.** We had blamed the cores alone. But 180 clients' rows have a load of about 280 bytes each, so 24 MiB held at most 90,000, and most blocks had 78,000.
- **A packet costs a machine about 185 µs, and a byte nothing.** That is a regression of all 122 machines' time on what they sent, and includes the packet that comes back. The busy ones sent 2,500 a second, which is nearly half a core. So we dropped a plan to shorten instructions on the wire.
- **Fixed costs were a tenth of a ledger node:** batchers' signatures 4.4%, sorting the store's list for each new segment 1.5%, reading vouched batches back 1.6%, and the lanes' bookkeeping about 2%.
- **The pace for full links was not at fault, as far as the logs show.** In three runs nodes said 68 times that they were short of cores, and never that they were short of bandwidth, which they judge by the same word of the kernel's.

## What each change gained

*Replay* is `BenchmarkRecorded` on 1.25 million rows, with both builds side by side on a busy Xeon VM. Its figures are for an instruction, and a row is 1.24 of those. *Simulated* is one seed of `tidelab sim play` with 75 relays, a pause of 30%, and rows that weigh as 18,000 a second.

| Change | Measure | Before | After |
|---|---|---|---|
| Blocks of 48 MiB. What needs no member's key stays sized for 24 | Rows in the largest block at full size, under load | 89,000 | 179,000 |
| A message's batchers' signatures are checked together | Share of a ledger node at full size | 4.4% | 2.0% |
| Scalars are reduced once for each key | Replay: signatures | 1.53 µs | 1.38 |
| The store sorts without look-ups, and reads into one buffer | Share at full size | 3.4% | 1.6% |
| Early cuts are merged, and then checked together, for up to 100 ms each | Simulated: a relay's packets a second. Other changes came between these builds too | 183 | 154 |
| `TCP_CORK` while a long message is written | Packets for 200 KB, both ways, at an MTU of 60,000 | 9.9 | 6.1 |
| Lists that double, fewer look-ups, salts in runs, and a quicker test for a schedule. We did not time them apart | Replay: executing | 4.5 µs | 4.15 |
| | Replay: bytes allocated, and MB live | 1,530 and 272 | 1,320 and 295 |
| Garbage is collected between blocks | Two nodes at 16,000 a second, one run each: a block's execution at the quicker and the slower | 188 and 192 ms | 177 and 167 |
| | Collections in 45 s | 22 | 27, of which 15 between blocks |

With all but the last, and that day's changes to checkpoints and clients, the standard deployment settled **48,800 a second, at 10 µs a row, with a p99 of 8.5 s.** That is one run, whose load had bursts of 100,000 a second. **So we miss both targets.**

Two more changes followed, and have not been measured by themselves.

- **A slow relay's window was too small.** In that run proposers took blocks of 35,000 to 75,000 rows for full, while the chain got through 132,000 in 1.5 s. Slow relays turn desks away by the same figure. A window is now at least five seconds of the chain's own throughput.
  A block is half of a window, so this floor grows only while a pair of blocks takes under 2.5 s. To count only the slower of checking and executing would have widened the window too, but could double a block's time on a slow network.
- **A slow proposer left out the last two cuts** of a peak day's block, which made 15,000 rows wait for the next. It had stored the block before only 0.4 s earlier, so we thought that it had yet to check them. It now waits up to 150 ms for its checks, and logs what it leaves out. Three later peak days logged that three times, always for unchecked batches.
  It can't name unchecked batches instead: each faulty relay could then spoil an honest candidate.

## What gained nothing

| Tried | Result |
|---|---|
| Building with a profile (PGO) | 3% of executing, on the very replay that gave the profile. That doesn't pay for a second build of every package |
| Aligning the curve's vectors with the cache's lines | 3.9 µs a signature either way |
| Fetching a match's leaf of the register ahead, with all steps twice as far ahead (`dbf478ca`) | Executing took 6% longer |
| Executing early batches before the proposal (argued) | The blocks that decide the p99 follow each other without a gap, so there is no earlier time to use |

## What is left

| µs a row at 48,800 a second, by the profile | Now | Floor |
|---|---|---|
| Executing | 3.2 | 1.3 |
| Outcomes' tree and histories | 0.6 | 0.5 |
| Opening envelopes, and signatures | 1.8 | 1.5 |
| Checkpoints | 0.9 | 0.05 |
| Peers, lanes and the store | 1.4 | 0.1 |
| Desks, collection, catching up and the rest | 2.1 | 0 |

The first three floors are those of [the hot path](hot-path.md), and the others are computed for the bytes alone. No line of ours but the prefetch takes over 2%. Reaching 6 µs would take fixed records without pointers for instructions, leaves and trades.

**Nodes with a sixth of a core collapse under 180 clients.** Twelve relays on two cores, offered 22,000 a second, settled 3,700, and a receipt came 5 s after its block was stored. The build before these changes did no better.
Nothing hangs: each node then holds all 180 sessions, whose small submissions, refusals and signs of being busy take 45 to 57% of its time. Executing gets a sixth, so a block of 30,000 rows takes about 10 s. That is not mended.
