# Bug 435: one old gap stopped an archive from indexing any later ref

**How it showed.** An independent model-run test of storage found it. An archive that lacked its first blocks could not prove who had signed a later transfer, once that had left its memory.

**The cause.** The index is in the chain's order, and waited for ever at the first missing block.

**The fix.** The index passes over a gap as soon as it is known, and notes on disk where. So it does over missing history from before a migration. It shows no ref to be unused beyond that. When some of those blocks have come, it goes back. While it is behind the refs in memory, the archive is `repairing`, and `authorisation` says that it can't tell yet.

Two earlier fixes waited: for the end of a pass of repairs, and then for a repair to fail. The case showed again in one run of three, on a busy machine, with a gap of 144 to 352 and an empty index. That gap had begun at 1, and was being filled: no repair had failed. A crowded machine repairs at 128 KB a second, and no repaired block is indexed until the gap above it has closed. So the index waited for longer than the refs stayed in memory.

**The cost.** Going back indexes every later block again.

`TestABlockThatNobodyHasKeepsNoLaterRefOutOfTheIndex`, `TestTheIndexDoesNotWaitForARepairThatIsOnlySlow`, `TestAnArchiveOwnsUpToAnIndexThatIsBehindItsMemory`.
