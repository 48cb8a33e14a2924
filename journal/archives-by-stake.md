# Archives by stake (bug 259)

**Mended.** `init` made archives of the three largest founders, and all other relays kept a day of blocks. On the Solana table those three hold 9.2% of stake, well inside the third that may be lost or malicious.
Nothing followed a change of the table. The alert fired only when no relay even said that it was an archive. We found this by reading the defaults, and not by a loss.

## Who keeps the history

| Option | Copies on the Solana table | A year at 3,000 transfers a second | Survives |
|---|---|---|---|
| The three largest, as before | 3 | 33 TB | under 9.2% of stake |
| **The fewest with over a third** | 20, with 33.7% | 218 TB | any stake under a third |
| Every relay | up to 200 | up to 2,200 TB | more than consensus does |
| Ranges shared among relays | at least 20 of each block | at least 218 TB, on smaller disks | any stake under a third |

A copy is 115 bytes a transfer, so 30 GB a day: `ledger/chain` had 10.4 MB after 90,000 rows of the default workload on four validators, with format 2 half built. The table is that figure multiplied, without indexes.
Ranges were not built. A statement would need several nodes, and each change of the table would move data.

A relay finds its duty in the table, so no message or vote is needed. Three things followed:

- **The store learns what to keep only as it opens.** Changing that while it runs would touch pruning, gaps and indexes at once. So the validator restarts its ledger node. The new archives may hold a third of stake, so they go five block intervals apart.
- **A former keeper stays an archive,** by the file `ledger/archive`. Its successor fetches 2 MiB a second, or six days of history in a day. Without the mark, two relays that swapped ranks could both be left without the old blocks.
- **The validator must go by its roster, and not by its history of epochs.** We first used the history, which can be a handover ahead of what the ledger node is told.

A devnet without `--keep-blocks` still keeps everything on every relay. With it, the keepers are archives, where none was before.

## Checking the claims

Each relay asks the largest claimants, until it has counted over a third, for a random height: its proof, its first outcomes, and one signed batch. These are the requests of a repair, so nothing new is on the wire.

- A new draw after each failure lets a liar keep silent until a draw suits it. So the same height is asked until it is shown. With fresh draws, `TestAnArchiveCountsOnlyWhileItShowsTheBlocksThatAreDrawn` fails.
- Asking strictly by size would let large, silent claimants take every turn. Whoever has waited longest goes first.
- With 100 equal archives, a relay asks for 204 blocks an hour (`TestNoMoreArchivesAreAskedThanAreNeeded`). By the same count, 200 relays ask each of 20 archives for one block in 3 s.
- Seven real validators with `--keep-blocks 64` had three archives. An archive and a pruning relay each counted three sevenths of stake when we looked, 75 s after their start.

It is a sample, and not a proof of storage: a claimant can fetch the block from a true archive. That fails once no true archive is left, which is late. Copies that are encoded for each keeper would close this, at the price of decoding every read.
The keepers have no spare stake, so one that is away for ten minutes sets `tidewater_no_archive`. That is true, and a volunteer or two cures it.
