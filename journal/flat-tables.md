# Flat tables for positions, and a hash for matching

**The problem.** A ledger node should take under 6 µs a transfer, which leaves execution about 1.5. `Ledger.Apply` took 4.9 µs among 3 million positions, 7.9 among 20 million, and 20 for two sides that match.

**The roofline.** A transfer needs about eight cache misses: two accounts, their tables, two or four positions and a ref. Overlapped, they take 0.3 µs. A prototype with fixed records, numbered accounts, no refs and no order of positions took 0.5 µs, on a processor about a third faster.

Figures are processor µs a transfer, parsing and collection included, from `BenchmarkTransfers` and `BenchmarkNight` in `benchmarks/settlement`. Each is one run on a busy Xeon VM, where like runs differ by a tenth. Nearly every transfer there starts a new position.

## What each change gained

| Change | Before | After | |
|---|---|---|---|
| A table for each account, short identifiers in the directory's slots, and prefetching refs | 4.9 plain | 2.9 | Kept |
| Of that, by the profile: settling; prefetching; finding accounts; refs | 1.4; 1.0; 0.5; 0.8 | 0.8; 0.5; 0.0; 0.55 | |
| The same among 20 million positions, with the shorter strides | 7.9 | 2.8 | |
| A hash of the mandatory terms before the tree of unmatched sides, xxHash for optional terms, and business days by the week | 20.4 matched, before the tables too | 12.3 | Kept |
| Prefetching the other side, and room for a block's leaves | 12.3 | 10.5 | Kept |
| Strides of 64 or 32 instructions, in place of 256 | 3.1 cosigned | 2.8, 2.6 | 32 kept |
| Prefetching a window's trades, two runs side by side | 21.9, 17.4 a due trade | 19.3, 16.1 | Kept |
| A cheaper hash of the terms, more room in the index by ref, and sizing the undo log ahead, two runs side by side | 10.7, 9.7 matched | 10.2, 10.1 | Dropped |
| Huge pages for the whole heap | 2.8 cosigned, 11.2 matched | 2.8, 9.7 | Dropped: Go has no way to ask for them |

The packed pages that the tables replace took a dozen steps of bisection, and a split moved the member's whole index, which is why a large book was slow.
One hash table for each member would save a miss, but a checkpoint and a page of a listing would then have to sort the whole book. An account's table is sorted as it is read, and a large one by a bitmap of its assets.

## What it costs

| 20 million positions, and the two million that the benchmark adds | Pages | Tables |
|---|---|---|
| Memory | 343 MB | 702 MB |
| Writing a checkpoint | 2.2 s | 2.4 s |
| Restoring it | 2.4 s | 3.2 s |

An identifier of over 12 characters is still checked against its text, for about 0.2 µs.

## What fell short

- **A plain transfer** takes 2.0 µs beside its parsing and its ref's hash, and not 1.5. The profile is flat.
- **Two sides take over three times a cosigned DvP,** where we aimed at twice. Parsing two instructions, using two refs and finding the accounts twice come to 1.8 times by themselves. The rest is the first side's stay in the register: 350 bytes and its body, two trees, an index by ref, and a leaf of its own.
- **An open trade** takes 590 bytes, or 650 on the night, where a quarter are matched. Packing its fields would save a tenth, and moving the second side out another. Neither was built.
- **A checkpoint still cost the whole state,** until [it became a log](checkpoint-log.md).
