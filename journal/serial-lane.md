# The Ledger lane, without AVX-512

**The problem.** A ledger node replayed about 230,000 instructions a second on eight cores, and used two of them. The targets are 400,000, and 10 µs a row for the whole node. [Signatures](signature-hints.md) came first.

**Method.** `BenchmarkRecorded` on one core and `BenchmarkRecordedInLanes` on eight, with `GODEBUG=cpu.avx512f=off`. Each build replays its own recording of `tidelab workload --validators 4 --stake equal --rate 30000 --duration 35s --accounts 1000000 --matched 0.5 --busy-members`. That is 1.3 million instructions, and a row is 1.24 of those.

## Hashing in pairs

Without AVX-512 each leaf, node and ref went through `crypto/sha256` alone, which was 1.1 µs an instruction on a busy Xeon. Each round of the SHA extensions waits for the last, so `hashqueue` now takes two messages through them at once, from padding that it has anyway.
One, two and three blocks took 57, 137 and 173 ns there, against 106, 157 and 213. We know of no Go library that does it.

## Checkpoints were serial

We had taken the lane's time for executing. But on eight cores it was 3.9 µs an instruction, of which executing was 2.65. A block holds the ledger's mutex throughout, and a checkpoint's cut needs it several times for each member. So when blocks followed without a gap, the cut got nowhere, and the closing block that needs its root stopped to make it.

| Option | |
|---|---|
| Hand the mutex over between instructions (argued) | The cut runs at a low priority, so on a busy machine the block would wait for it hundreds of times |
| **The block runs the cut's reads itself** | Kept. Only the copying of positions is then in the lane, which is an eighth of the cut |
| The same, but only from the second block of transfers on | On three cores the lane still stood for a median of 155 ms at each checkpoint, against 0. Kept for machines of two cores, where a cut would take its time from a block that desks wait for. That part is argued |

## What gained too little

| Tried, on a busy Xeon | Result |
|---|---|
| Collecting the addresses to prefetch, and asking for them in one tight loop, so that walks of the page tables overlap | 4% of executing, for groups of 2 and of 8. Groups without the list lost 4%. The four ways took turns every 1,024 instructions |
| `MADV_COLLAPSE` on the whole heap before each block | 13% of executing, in one pair of runs. But collapsing took 3 ms a megabyte, which a returning node can't spare, and the kernel's setting `always` gives the same for nothing |
