# One log for batches and blocks, two files for votes

**The problem.** A validator syncs three times in a height while the network waits: contents and
the vote before it ratifies, and the block before a receipt. It has 7 µs of CPU per transfer for everything.

**Chain data** is one append-only log. Batches go in as they arrive and a final block points back at them,
so nothing is written twice. Each segment opens with a summary of what went before, so starting reads
one segment and no list of heights is kept in memory.

Write-back starts every 256 KiB. `BenchmarkHeight` (80 batches of 12 KiB, ext4 on a shared virtual
machine, three alternating runs of 60 heights), in ms per height:

| | Writing the batches | Sync before the vote | Appending the block |
|---|---|---|---|
| early write-back | 2.5, 2.2, 4.6 | 1.1, 0.7, 0.7 | 0.8, 0.8, 0.6 |
| without | 2.5, 2.4, 3.4 | 1.5, 1.6, 2.7 | 0.6, 0.8, 1.3 |

That saves only about a millisecond on this disk. We kept it for slower ones, which we have not measured.

**The signing log** must tell a torn tail from a damaged last record. In one file the two look alike, and a
marker appended to the same file disappears with it when the file is cut short. So the count of synced
records goes to a second file, with a second sync: 0.38 ms for both (`BenchmarkSync`). Leaving that count
unsynced would save one, but a power cut followed by damage to the last vote would then go unnoticed.

**What failed** (and has [since been replaced](damage.md))**.** Dropping corrupt blocks first cut the log after the last good block and read the segment
again. But a block's batches are written before earlier blocks are, so the corrupt batch was still there, and
reading stopped at it and lost good blocks. Dropping now begins a new segment that forgets all held batches.
For old blocks, which replay never touches, dropping all that follows would be absurd: one block is fetched
again, into a file of its own.
