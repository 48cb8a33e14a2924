# Open trades in packed records

**The problem.** An open trade took 1,120 bytes of memory, and 140 in a checkpoint. Of that, 480 were the trade and its body, about 450 were four hash tables of sums by position, and the rest B-trees.
Collecting garbage was a fifth of a night, and two million trades made a restart ten times as long as 20 million positions did.

**The roofline.** A due trade must read its record twice or three times, four positions, and a few sums and keys: about 25 misses of the cache, or 2.5 µs if they overlap. A restart must parse and hash each body,
and find two accounts: about 1 µs. The least memory is the checkpoint's row, a ref's key, and five keys in trees: about 280 bytes.

## The whole

`81865e6d` against `f4ac46cf`, in turn on an idle AMD EPYC VM without AVX-512 or huge pages, with `GOGC=50 -cpu 2`. The second also has that hour's changes to netting and [the clock](a-night-without-pauses.md). Those add up a night's sums before its due time, and are 1 to 2 µs of the gain for a due trade.

| | Before | After | Wanted |
|---|---|---|---|
| `BenchmarkNight`, µs a due trade | 9.9, 9.1, 9.0 | 6.5, 4.9, 5.6 | 7 |
| `BenchmarkRepoNight` | 9.7, 9.0, 8.5 | 6.4, 5.1, 5.3 | 7 |
| Bytes an open trade, in those two | 796, 910 | 481, 580 | |
| `BenchmarkDeepBook -heights 16`, live MB | 2,808 | **1,681** | 1,400 |
| Its restart, s, two runs side by side | 11.3, 13.5 | 5.3, 5.5 | 6 |
| Its import of a whole checkpoint, s | 19.3, 18.2 | 5.6, 5.4 | |
| Its µs a transfer, in blocks | 18.1, 13.2 | 10.0, 10.7 | |

The first run of each night shared the machine with the deep books. On a crowded Xeon a matched DvP took 15.4, 13.5 and 14.8 µs before, and 13.7, 14.5 and 10.7 after, beside 4 for a cosigned one. **That is no gain that we can show.**

## What each change gained

These replay a recorded night of 500,000 trades in the ledger alone, or load the deep book's checkpoint, on that Xeon. Each is one run, in seconds of all threads, and like runs differ by a fifth.
After each step the recordings of a night and a peak day in protocol version 3 gave the same outcomes and checkpoints.

| Change | The night | Live MB before it | Loading the deep book | Its MB |
|---|---|---|---|---|
| Before | 11.8, 14.7 | 410 | 29 | 2,810 |
| A trade and its bodies in one record without pointers | 12.0, 12.8 | 280 | | |
| A tree of digits in place of the B-tree by number, and no pointers in the queues | 9.7 | 254 | | |
| Looking trades up 32 at a time; sums of one word that are changed a little late; a filter before the agenda's map | 8.4, 9.2 | 239 | 24 | 1,731 |
| Sums changed in the order of their slots; every large tree sorted as it is loaded; nodes of 30 keys | 8.1 | | 22 | 1,677 |
| Writing to each page of a new table | | | 17.5 | |
| What a trade owes in one table and not two; lists that double; more garbage allowed. The clock's changes came here too | 6.3, 5.6 | | 16.6 | 1,594 |
| Shorter records, and removal by a bit | 5.5 | | 14 to 16.5 | 1,559 |

On the peak day, more room in a small index by ref halved what that costs, from 11% of entering sides to 6%. Closing a leaf's gaps in place gained nothing.

## The choices

| | For | Against |
|---|---|---|
| A smaller struct, still worked on in place | No unpacking | 350 bytes with its body at best, and every field needs an accessor |
| The checkpoint's row as the record | Saving is a copy | Each look would parse a body and find two accounts |
| Records in arenas of our own | Nothing to mark | Listings, snapshots and leaves hold old versions, so we would have to count references |
| **An allocation for each record, packed word by word** | The rules still work on a plain struct. Old versions stay valid by themselves. A new field needs no code | The collector still marks each, and a `*trade` is now a copy, so pointers can't be compared |

## What we had wrong

- **Records alone didn't make collection cheap.** Marking an object reads its span, which missed the cache for every record that the tree of dated trades pointed to. Marked once and in order, two million take 0.25 s, against 0.7 before.
- **A node then collected more often,** since it sizes its garbage by the memory that is scanned. It now counts a collection's time too.
- **A prefetch is not free in a VM.** It waits for two walks of page tables, which took 300 ns and more here. Sorting a table's changes by slot avoids the walks, where prefetching only hid the misses.
- **Prefetching B-trees' leaves gained nothing** as dated trades enter, and 5% at most in a deep book's search. We dropped both. It stays where a netted set is booked, and we did not time that apart.
- **A new hash table faulted twice for each page,** since a search reads a slot before it is written.
- Huge pages gained another 13 to 15%, in one pair of runs. That stays [the operator's setting](../docs/operating.md).

## What is left

- **Memory misses its aim by 280 MB,** and was 1,697 MB at `995e35bf`. A trade of the deep book has a record of 175 bytes, 120 in sums, 150 in five B-trees and 50 in indexes. Fuller nodes would save 25, and one tree for alarms and last moments 17. The rest needs fewer indexes, and so other rules.
- **Two sides still take three times a cosigned DvP.** The profile is flat. Beside two instructions there are the first side's record, its leaf and its three indexes.
- **Checkpoints are no cheaper.** At the peak they and upkeep take 1.8 µs a row: hashing members' lists 0.35, sorting and writing the changed positions 0.3, the sweep 0.25, files 0.2, and the day's books 0.2.
  To hash less needs a tree for each member's list, which is a new proof.
- **A trade that enters a deep book and stays short takes 40 µs** on the crowded machine, half of it in the search for circles.
- Making the index by ref afresh still holds up one block, for about 1 s there with two million trades.
