# Bug 1070: blocks that opening had put off could hide a fork

**Found by** reading, before more blocks were put off. It was never released.

**Cause.** Before it takes a checkpoint, a ledger node checks that its peers' chain descends from its final block. [Since bug 749](bug-749-a-return-replays-the-night.md) it may open below the blocks that it has stored. If only those were of another chain, it skipped over them without an alarm.

**Fix.** The check starts from the newest stored block.

**Test.** `TestALedgerHaltsThoughOnlyBlocksThatItHasPutOffAreOfAnotherChain`.
