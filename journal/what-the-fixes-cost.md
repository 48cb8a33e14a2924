# What the fixes of bugs 401 to 731 cost

**The problem.** Each bug's file gives its own cost. We also needed their sum, beside the release `13152dee`.

**The result.** Waits through an outage and a power cut are the same, within the noise. Executing a transfer may be 5 to 11% dearer, but the ranges overlap.

These are three alternating runs of each build, on an otherwise idle machine of 32 cores. Each cell has the median and the range.
The trials have 100 validators and 3,000 transfers a second: `make faults FLAGS="-only '^NAME$'"`. The power cut is of `cd02d376`, and the rest of `c027f08f`. Nothing was repeated on 2,000 validators.

| | `13152dee` | With the fixes |
|---|---|---|
| `kill-largest`: p99, s | 2.67 (2.64 to 2.69) | 2.65 (2.61 to 2.66) |
| Its worst wait, s | 2.95 (2.90 to 2.95) | 2.95 (2.89 to 3.02) |
| `power-cut`: resumed after, s | 3.30 (3.12 to 3.38) | 3.42 (3.35 to 3.43) |
| Its worst wait, the 5 s without power included, s | 10.62 (10.46 to 10.74) | 10.45 (9.40 to 10.49) |
| `BenchmarkBlocks`: executing a transfer with two signatures, µs | 2.90 (2.76 to 3.12) | 3.08 (2.93 to 4.20) |
| Beside 100,000 unmatched sides, µs | 2.77 (2.75 to 2.80) | 2.90 (2.75 to 3.74) |
| Matched a block later, µs | 5.70 (5.31 to 6.18) | 6.33 (5.82 to 6.79) |

**Availability.** Where a node or a command can't tell, it now waits or fails. So in a stall, `status` of an unknown ref fails, and so does `submit` of refs that look like numbers. An archive is `repairing` for longer, and a change of stakes waits for its new relays' links.

**Formats.** All changes of outcomes are in protocol version 3. [The changelog](../CHANGELOG.md) has the upgrade steps.
