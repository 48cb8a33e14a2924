# Executing a block before it is proposed

**The problem.** Offered a steady 50,000 rows a second, the standard deployment kept up, but with a p99 of 12.8 s in one run and 18.4 s in the next. The target is 5 s.

## Where the rows waited

- **A pair of blocks took 1.0 s, and 13 µs more for each row.** Executing a row takes only 4.7 µs of a core. But the closing block waits for machines on which two ledger nodes share two cores, and there executing got a third of one. For the other second it was idle.
- **So pairs took 3 s, and brought 42 MB.** Slow proposers took 24 to 30, which was half of their own window. What they left out was always the busiest member's deep lanes. Those rows made the p99, though even the median was 6 s.
- **Fresh memory costs these VMs 2 ms a MB,** by a regression of ledger nodes' system time on their growth. They grew by 1.5 GB, mostly while executing, and fastest in the first blocks.
- Receipts added only 0.3 s, or 1 s at the p99.

## The options

| | |
|---|---|
| Less time for each row | Kept, but it gave a sixth: see below |
| Hold other work back while a block executes (argued) | Only a third of the checks fall in that time, so it gains under 0.1 s. [It had failed before](right-of-way.md) |
| Let each node guess a canonical order (argued) | One late batch among 198 relays spoils every node's guess |
| **Let the next proposer forecast its order and time** | Kept |

We had [argued against this](capacity.md), since blocks in a backlog follow without a gap. That was wrong: the votes leave the executor a gap of their own.

A salt's seed covered all of a block's batches, so no leaf could be hashed early. It now covers the first, and the running hash covers the rest.

With six relays at 15,000 a second, on five cores, executing ended 25 ms after the proposal, and not 200. At full size, in one run each, and together with that day's other changes:

| p99 | Before | With a head start | With the mends below | Also with 248 relays, and not 198 |
|---|---|---|---|---|
| 50,000 a second | 18.4 s | 7.8 s | 7.4 s, less one machine | **4.2 s** |
| 40,000, with 30% away | 10.2 s | 5.8 s | | **4.25 s** |

With 198 relays nearly all the slow rows were in the first 35 s. With 248, the closing block can do without more of the slow ledger nodes.

## What went wrong

- **One faulty relay could have hung every ledger node.** We had thought that a forecast binds nobody, and so needs no check. But the ledger never returned from a time of 2^63. A review found it within ten minutes. A forecast's time must now be near the clock and the parent's, and the liars forecast falsely.
- **Four of the first eight forecasts at full size were wasted.** Twice the proposer's window had shrunk, so it dropped some of its own forecast. Twice an emergency ticket gave the block another time. Proposers now keep to both.
- **Four in ten emergency blocks still differed from their forecast,** which costs about 0.8 s. We first guessed that their proposers had yet to hear its last part, but ending forecasts a round trip before the opening did not help. The simulator doesn't show it.
  A proposer now also waits for its checks of the forecast, and one that is late doesn't replace a stand-in's. Neither has been played at full size.
- **The window followed the chain too late:** from final blocks, which a slow relay has last. It now goes by the time from a proposal to its closing block.
- **The run changed its nature when the heaps stopped growing.** A machine's two ledger nodes went from 0.93 core to 0.74, and a pair from over 2 s to under 1. So `TIDEWATER_WARM_HEAP_MIB` has a quiet node touch its heap beforehand. It is off by default, since it holds that memory for ever. We have not played it at full size.

With the threshold for forecasts at nothing, 120 seeds of the simulator used 12,800 head starts, undid 4,200, and broke no promise.

## Less time for each row

`BenchmarkRecorded` on 1.8 million rows at 50,000 a second, with both builds side by side on a busy Xeon VM, two or four runs each. Figures are µs for an instruction, and a row is 1.24 of those.

| Change | Part | Before | After |
|---|---|---|---|
| Weights of 64 bits, as for votes; a squaring; tables transposed in registers | Signatures | 0.87 | 0.65 |
| Fewer copies of structs, positions found once, no fence for an index's slot, trees' nodes hashed in place. We did not time them apart | Executing | 3.07 | 2.83 |
| | Opening | 0.81 | 0.74 |
| Old layers drop their trades, and buffers are used again | Executing | 3.41 | 3.25 |
| | Bytes allocated | 1,259 | 1,097 |
| Matched sides leave the register together, and schedules are read in place | Executing, with only matched trades | 3.44 | 3.14 |
| **All, with that day's changes to checkpoints** | Everything | **6.3** | **5.3** |

**So we still miss 6 µs a row.** At full size a ledger node takes 8.8 to 9.8 over these runs, and about 7.5 once its heap had grown. No function takes over 5%, and that one waits for memory.
We did not build a radix tree for the register, which would take ten times the memory where few trades stay open. Nor records without pointers: collecting now takes 4%.

**Refs and histories** take 0.83 µs a row by that replay's profile, where they took 1.0. At full size they were 12% of a ledger node, which is 0.9 to 1.0 µs. [Their three benchmarks](refs-once.md#cost) add up to 0.73, 0.80 and 0.89 µs.

**A matched pair** takes 1.8 times a cosigned DvP: 11.3 to 13.6 µs against 6.5 to 7.5, in four replays each of the same 500,000 trades. Without checkpoints and the day's books, whose cost is partly fixed, it is 1.9 to 2.05 times.
