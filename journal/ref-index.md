# The ref index: sorted runs of our own, not Pebble

*Since [ref-window](ref-window.md), only an archive remembers refs for ever. The same index serves both it and the window.*

**The problem.** A ref must never settle twice, so every ref is remembered for ever, in bounded memory.
Each block looks up about 6,000, nearly all new, and adds as many. The validator has 7 µs of CPU per
transfer in all, so we wanted 1 to 1.5 µs here.

**The rivals.**
- *Pebble v2*, tuned: no write-ahead log, no compression, Bloom filters on every level, sorted batches,
  sorted lookups through one iterator. It was spared the ordered log that catching up needs.
  Commit `255e07b`, removed in `56db7f0`.
- *Sorted runs*: that log, a hash table over its newest 130,000 entries, and files of 12-byte
  (fingerprint, entry number) pairs, merged in the background. A fingerprint says which page to read.
  Runs of up to 8 million entries have a filter in memory.

`BenchmarkHistory`: blocks of 6,000 new refs and 60 retries, on ext4 with everything in the page cache,
two threads, `GOGC=25`, one run each on a busy shared machine. CPU is the whole process's per ref, kernel and
merging included; "late" is over the last tenth.

| | Refs | CPU, µs | Late, µs | Peak RSS, MiB | Slowest block, ms |
|---|---|---|---|---|---|
| Pebble, 48 MiB cache | 1 million | 7.2 | 16.2 | 48 | 15 |
| | 20 million | 45.7 | 61.4 | 150 | 51 |
| Pebble, 128 MiB cache | 1 million | 3.0 | 1.8 | 85 | 16 |
| | 20 million | 13.2 | 16.6 | 313 | 38 |
| **Sorted runs** | 1 million | 0.4 | 0.2 | 13 | 3 |
| | 20 million | 1.3 | 2.2 | 30 | 18 |
| | 60 million | 1.9 | 2.2 | 34 | 97 |

Earlier trials of the sorted runs gave 0.7 µs at 1 million and twice 1.2 µs at 20 million (36 and 50 MiB,
the second while profiling), so the figures are rough. The gap is not: we kept the sorted runs. We tried only these
two settings of Pebble and did not profile it.

**Where we missed.** The target holds on average over the first 20 million refs, two hours at 3,000 a second.
After that it is about 2.2 µs, because the largest runs have no filter and cost a read for each lookup: system
calls were 43% of the profile at 20 million. Filters for everything would avoid that, but take 390 MB more
each day. We have not measured runs that outgrow the page cache; there each such read goes to the disk.

**Spikes.** Each validator picks its table size at random, so neighbours don't write runs at the same height. Merging was first a goroutine that rested
5 ms after every 32,000 entries. Now it is jobs of about 4 ms, and each new ref pays for 128 entries of it, so it needs no clock and can't run away with the disk.
The figures above are from before that change.

## Again, for archives only

Only an archive now keeps every ref. It appends in the background and seldom looks one up, so lookups no longer count against Pebble as they did above. We measured that work alone: 20 million refs in steps of 8,000, then 20,000 lookups, half of them of refs that are there.
Pebble v2.1.7 was tuned as before. It is in commit `7544907`, removed in `8ac9f7d`. There, run `go test ./internal/storage/refindex -run - -bench Archive/NAME -benchtime 1x -cpu 2`. The machine was busy, and the last two rows ran in turn.

| `NAME` | CPU for a ref, µs | For a lookup, µs | Peak RSS, MiB | Bytes on disk for a ref |
|---|---|---|---|---|
| `small`: Pebble, 4 MiB memtables (one run) | 38 | 18 | 32 | 46 |
| `large`: Pebble, 32 MiB memtables, 16 files before a compaction | 3.2, 3.1, 3.3 | 34, 35, 26 | 109 to 112 | 46 |
| **`runs`: sorted runs** | 0.39, 0.41, 0.36 | 2.9, 3.7, 3.5 | 58 to 61 | 58 |

We kept the sorted runs. Pebble takes a fifth less disk, and with large memtables its 0.01 core at 3,000 refs a second would be affordable. But every ledger node needs the sorted runs anyway, as the ordered log of its window, so Pebble would
replace almost none of our code and add about twenty modules. We did not profile it, and neither index outgrew the page cache.
