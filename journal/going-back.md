# Taking a ledger back after a restart

**The problem.** A restart uses heights again. A ledger that was on the other side of a fork, or went further than any survivor, has final blocks that are no longer of the chain. The store was built on final blocks never changing, and so was everything made from them: checkpoints, members' histories, days' books, the index of refs and the bucket.

| Option | Why not |
|---|---|
| The operator moves `ledger/` aside, as before | That was the cause of [bug 708](bugs/bug-708-a-backup-of-an-abandoned-chain.md): a backup comes back a year later, and nobody remembers. It also throws away the shared history, of which an archive may have the only copy. |
| Set the whole directory aside by itself, and use it as `ledger/backup` | An archive then copies all its history from one directory to the other, and needs twice the disk. |
| Undo blocks in the running node | Every reader would need to cope with a final height that falls. A node meets a restart only at its start, so nothing needs that. |
| **Cut the log before the ledger is opened** | Chosen. |

The log is only appended to, so a segment that is cut just before a block's record is exactly the log as it once was. Later segments, and all files that are named after later heights, are moved to `given-up-EPOCH/`. The index of refs has no such names, and goes whole. What is left is an old backup of the kept chain, from which every way of catching up was tested already.

Blocks in a row are one chain, so only the last before each gap need be compared with the restart. That is a few reads at each start, and none on a chain that has had no restart.

**The order** makes it safe against a crash. What was made from the blocks goes first, then the blocks from the newest down, then the checkpoints. So something that is given up is there until all is done. A test cuts the power at every step. Our first draft went back to the last common block whenever a checkpoint was given up. After a crash that would have cut a segment a second time, and overwritten the copy of the blocks that it had set aside.

**The bucket.** Its given-up volumes fail their proofs, so they count as damaged and are replaced. That was not enough. A merged index of refs would have been taken for done, and lacked the kept chain's refs. And books of a day that only the other chain had would have been "damaged" for ever, since no peer has them. So an archive removes those first.

**The cost.** An archive without a bucket reads all its blocks again for the index. If a bundle of repaired blocks has some from both sides, up to 255 kept ones are fetched again. If every checkpoint is given up, a relay fetches one from its peers, but an observer without a bucket executes the chain from its start.
