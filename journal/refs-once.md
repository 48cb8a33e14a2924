# A ref is used once, for ever

**The problem.** At `6bec8f30` a forgotten ref counted as new, so each instruction carried the time of its first signing, and a desk had to keep that. After 11 minutes at 3,000 a second, only an archive could show a ref to be new, and the desk had to trust it (bug 263). The mechanism had six flags, a file to back up, and a dozen bugs. [ref-window.md](ref-window.md) has its story.

To tell an arbitrary new ref from all old ones, somebody must hold them all: 41 GB a day at 30,000 a second. A node that returns in 30 s can't. So something has to give.

| Option (argued, not built) | Why not |
|---|---|
| Sequence numbers. They cost 2 ns an envelope | Two machines give one TxId two numbers, and it settles twice |
| Unique within a date | A rerun tomorrow pays again, and a day's refs are still 21 GB |
| Every ref in the state | No quick return |
| An accumulator | About 1 KB and 30 hashes a transfer, and an archive for each payment |
| **Floors, and a signed claim below them** | A desk with random refs must download its own once, from an archive that it needn't trust |

We took the last. [ledger.md](../docs/specification/ledger.md#refs) has the rules. It gives up availability in one case, and safety in none.

**What went:** the ref log with its index on every relay, its pieces in checkpoints and its repair by hand; stamps, twins and postdating; and `amend_once.go`, since an amendment now names the one before it.

## Cost

Two runs each on two cores, with the machine's other 30 busy. 180 members, and blocks of 60,000.

| | A transfer |
|---|---|
| The memory of refs, when full (`BenchmarkABlockWithTheMemoryFull`) | 0.58 and 0.59 µs |
| The places of recent outcomes (`BenchmarkAdd`) | 0.07 and 0.08 µs |
| [Histories](histories.md) (`BenchmarkHistories`) | 0.40 and 0.41 µs |
| **Together. The target was 1 µs** | **1.07 µs** |
| The old index alone, at 1 and 20 million refs, as measured for the design | 0.6 and 3.5 µs |

The floor is one hash and one overlapped cache miss, about 0.1 µs. A checkpoint holds 51 MB of refs at any rate, which take 15 ms to write and 180 ms to read.

## What went wrong

- **The first lookups didn't overlap their cache misses,** since each load stood behind a map lookup and a hash. They now have a loop of their own.
- **A relay could have a block and not find a retry's receipt in it.** The jobs that index old blocks came last among the jobs of upkeep, and on a slow simulated disk never ran. Three of 190 seeds showed it. The jobs now take turns.
- **An archive called itself healthy just after a repair,** before it had indexed the repaired blocks. It now says `repairing` until it has.
- **Removing a kind of message renumbered the next one,** and the attackers, who know the numbers by heart, stopped forging history. Only the tests that count each trick noticed.
