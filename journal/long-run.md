# The long run, and the last sweeps

## An hour at 10,000 a second

Twelve validators, eight of them relays, and 180 clients shared five cores, with their data in memory. Positions were fixed. 30% of stake was away for 35 minutes, and two schedules of `soak` filled the rest.

**The first try, at `ddfa6e91`, collapsed, and we stopped it after ten minutes.** It began with the random faults. It held 10,000 a second until a stall of 16 s, and then answered about half of that, while the host took a sixth of its time. Some rows waited 330 s behind a backlog of 80 s.
Clients were sending again what they had only been slow to read. They [now resend less](burden.md). Starved nodes still settle less when offered more: with a seventh of a core each, the API takes half of that.

The second try, at `28ff208f`, had the same rows, cores and faults, but the absence first. So it is no repeat of the first.

All 36 million rows were answered. These figures are from the bench's running count, and not from its audit:

| | |
|---|---|
| Worst wait while 30% was away | 6.9 s |
| When it returned | **12.9 s, so some rows were late** |
| In the random faults, which include stalls | 30.8 s |
| A ledger node that never restarted, after five minutes | 200 to 203 descriptors. Its memory went from about 590 to 750 MB, and was once 1,040 |
| Its validator | 21 to 26 descriptors, and 11 to 14 MB |

So memory was not quite flat. We did not find out what grew.

## Sweeps

| | Commit | Run | Result |
|---|---|---|---|
| `tidelab sim`, in six modes | `cac28be8` | 3,000 seeds | Two showed bug 283, and one an error of the judge |
| The same | `dae06831` | 9,000 of the 20,000 that we wanted | One more batch stopped at [bug 291](bugs/bug-291-relays-lack-one-receipt.md) |
| 73 attacks on 40 equal stakes | `c0c988f6` | 16 seeds each | Worst wait 8.3 s |
| On 300 uneven stakes | `c0c988f6` | 5 of 16 seeds each | 8.2 s |
| On both | `cac28be8` | 4 seeds each | 7.8 and 9.2 s |
| `make fuzz` | `dae06831` | 64 targets, 30 s each, on shared cores | No failure |
| `make mutants` | Several | All but 63 | [Those that survived now have tests](test-review.md) |
| `make faults` | | Not run | |

## Quiet machines of 32 cores

Each pair ran three times, in turn.

| 500 ms blocks, 250 validators, 180 clients | p99 when healthy | Around a drop of 30% |
|---|---|---|
| Format 1, `72bda034` | 2.35, 1.95, 1.84 s | 2.57, 2.44, 2.56 s |
| `0d6368e4` | 1.30, 1.34, 1.40 s | 1.53, 1.52, 1.60 s |

| 64 validators, one client | p99 over 24 s at 3,000 a second, with 30% killed at 6 s | 8 s each at 6,000, 12,000, 25,000 and 50,000 |
|---|---|---|
| CometBFT, to a proof of the outcome | 7.36, 7.16, 7.71 s | Over 1% of every step had no proof when the run gave up |
| `56960645` | 2.60, 2.60, 2.65 s | The last step's p99 was 3.08, 3.02 and 3.02 s |

CometBFT used nearly five times the processor time over both, since all its 64 validators check every transfer, against our 24 relays. The ramp began too high to find its highest rate, and ended too low to find ours. We did not tune its timeouts again.

`tail-stampede`, squeezed into 62 s on 500 validators, has 137 ledger nodes and fills those cores. Its worst waits were 43.8, 30.4 and 24.5 s if returning ledger nodes never wait for a turn, and 33.1, 17.4 and 16.0 s if they wait up to 7 s. We kept neither, and did not time [what we kept](returns.md).
