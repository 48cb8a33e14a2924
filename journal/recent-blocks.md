# Each block in the bucket within seconds

**The problem.** A volume takes up to 68 minutes to fill, and a checkpoint went up every four. With every relay lost, the bucket gave a ledger that was minutes old, and nothing could start from it but an observer that had peers.

| Option | Why not |
|---|---|
| Smaller volumes | Their limits are fixed when a bucket is made, and every search and index goes by their number. |
| Write the unfinished volume again for each block | Up to 32 MB every 2 s. |
| One object for each height, kept for good | 31 million objects a year. |
| A ring of fixed names | It needs no deleting, but two chains of a fork would overwrite each other, and so would an archive that is behind. |
| **Small objects that last until a volume has their blocks** | Chosen. |

An object has the blocks since the last, and is named after its heights and the last one's hash. A closing block waits for the block of transfers that is final just after it. So there is one object for a pair of heights, and archives that share a bucket mostly write the same names. Each costs three requests, since the settings are read before any write and the object is read back, and two more to delete it. An older build never looks in that folder, so the bucket's format is the same.

The uploads have a goroutine of their own. The keeper does one duty at a time, and a first checkpoint of 20 million positions would have held them up. A block that lacks desks' signatures goes up as it is, and again once it has them, since the ledger can be brought back without those.

**Restoring** is a command, and not something that a node does when it finds its disk empty. A node with peers should ask them, and one without can't tell whether it is only cut off. The command makes an ordinary `ledger/`, so a restart needs to know nothing of buckets.

**What we had missed.**

- The bucket had no handovers, so after any change of the table its blocks could not be checked.
- A restored ledger must be able to offer a checkpoint, which takes a later block that vouches for it. So a checkpoint goes up only after that block. Our first version looked at the newest checkpoint each time, and with quick blocks that was always too new. And a ledger that replays now saves a checkpoint only once it is vouched for. Otherwise, if the chain stopped just then, its only recent checkpoint was one that no peer could check.
- An archive leaves only whole volumes to its bucket. The first restore lacked the blocks between a volume's start and a checkpoint within it, and asked peers for them that did not exist.

**Measured** with `scripts/wipe.py`, after nearly four minutes of load, so that the bucket's checkpoint was about as old as it gets. Sampled each second, the bucket was level with the ledger as a rule, and two heights behind at most. In the first run the restore took 10 s, a transfer settled after 36 s, and every relay was healthy after 217 s. [That last step](review-of-storage.md) is a second archive fetching the history. The store was on loopback, and a real one adds the time to fetch the checkpoint.

## Replicated disks

The bucket bounds what the loss of every disk costs. Against the loss of some, we added no signing rule, and the manual asks for synchronous replication. In a model-run study of four validators, a copy that lags by one vote, a lease, and asking peers for one's votes each allowed a fork. With 30% of stake away, one run each gave a p99 of 2.64 s, 2.63 s with 5 ms added to every sync, and 3.71 s with 80 ms. No real replication was tried.

## A restore, timed

With 20 million positions and 3,000 transfers a second, a restore took 10 s, and a transfer settled 29 and 36 s after every relay was wiped. That leaves out the desks' time to show receipts. These are two runs of `scripts/wipe.py bin/tidewater 20000000 230`, with four relays and SeaweedFS on four cores of an Intel Xeon, without AVX-512.
