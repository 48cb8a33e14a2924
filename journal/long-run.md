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

So memory was not quite flat. We later compared heap profiles of four ledger nodes at that rate, at about 340 and 570 s. The live heap grew by 29 MiB:

| What grew | MiB | Until |
|---|---|---|
| The memory of refs | 19 | Each quiet member has its share, which can double the 2.1 million refs. **And forgotten keys were not freed:** a list's array still pointed to them until it was regrown, and so kept up to as many again. That is mended: `TestForgottenKeysAreFreed` |
| Outlines of blocks, for receipts | 6 | There are 256, after nine minutes |
| An archive's Bloom filters | 3 | They take 18 MiB |

We then played eight minutes with an eighth of the refs kept, blocks of 500 ms and one validator away, so that those would fill early. Between 250 and 430 s the live heap went from 199 to 204 MiB, of which the filters had 2, and refs shrank. Resident memory stayed between 280 and 430 MiB, without files.
An archive without peers, in `BenchmarkOldHistory`, showed no trend over 100 million transfers. Neither run had a stall, so the 1,040 MB is not explained.

**The last try, at `3f2a022d`, had no late row, and its audit kept every promise.** It had the first try's order of faults, with 16 stalls, but eight cores and `--keep-blocks 1024`. We had stopped a try before it, whose first minutes another test's processes had spoilt.
While 30% was away the p99 was 2.9 s and the worst wait 3.3 s, and at the return 3.7 s.
After five minutes the ledger node that never restarted had 203 to 208 descriptors. It had about 690 MB at minute 12, 740 at minute 30 and 745 at the end, with up to 857 between. Its validator had 11 to 14 MB.

## Sweeps

| | Commit | Run | Result |
|---|---|---|---|
| `tidelab sim`, in six modes | `cac28be8` | 3,000 seeds | Two showed bug 283, and one an error of the judge |
| The same | `dae06831` | 9,000 of the 20,000 that we wanted | One more batch stopped at [bug 291](bugs/bug-291-relays-lack-one-receipt.md) |
| 73 attacks on 40 equal stakes | `c0c988f6` | 16 seeds each | Worst wait 8.3 s |
| On 300 uneven stakes | `c0c988f6` | 5 of 16 seeds each | 8.2 s |
| On both | `cac28be8` | 4 seeds each | 7.8 and 9.2 s |
| `make fuzz` | `dae06831` | 64 targets, 30 s each, on shared cores | No failure |
| `make mutants` | Several | All; the last 63 at `13152dee` | [Those that survived now have tests](test-review.md) |
| `make faults` | `d2a52d7b` | 60 of 71 trials | [All passed](promises.md) |
| `tidelab sim`, in six modes | `3f2a022d` | 20,000 new seeds | No failure |
| `make fuzz` | `41a53a5d` | Every target, 15 s each | No failure |
| Random days against the naive ledger | The last rules, on three commits | 10,200 | No difference |
| `make demo` and `make test`, in a new clone with empty caches | `41a53a5d` | Once | Passed, and left no process |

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

## The same, on the last code

With 500 ms blocks, `d2a52d7b` had a p99 of 1.51, 1.23 and 1.22 s when healthy, and 1.66, 1.65 and 1.72 s around a drop.

To find each one's highest rate on 64 validators, we played steps of 12 s, three times in turn. CometBFT had one client and Tidewater 180, and all DvP was cosigned. The host took cores from CometBFT's second run and from our first.

| CometBFT, a second | p99 to a proof | Tidewater, a second | p99 |
|---|---|---|---|
| 3,000 | 4.9, 5.3, 4.8 s | 50,000 | 3.1, 3.0, 3.0 s |
| 4,500 | 5.2, 5.5, 5.0 s | 75,000 | 3.7, 3.5, 3.4 s |
| 6,000 | 5.7 s, unanswered, 5.2 s | 100,000 | 40, 5.9, 4.6 s |
| 9,000 | 13.9 s, unanswered, 6.7 s | 130,000 | 35, 8.9, 9.6 s |

The deep book on 100 validators and 28 cores had no late row, and its empty relays were back after 17 s. But its audit found [bug 300](bugs/bug-300-late-in-the-deep-books-audit.md). That is one run: we had cut a first one short before its report.
