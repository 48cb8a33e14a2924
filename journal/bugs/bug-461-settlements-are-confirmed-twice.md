# Bug 461: settlements are confirmed twice

Independent model-run tests of the gateway and of the operator's tools found it. A replay across a migration gave old settlements an `AcctSvcrTxId` that looked new. A directory from a backup started without a word, confirmed a trade again, and used numbers twice.

**Cause.** Release 0.1 gave no such id. Nothing told a copy of a journal from the journal.

**Fix.** An outcome from before the migration never gets an id. A journal records its own file's inode and time of birth, and a copy is refused unless the operator makes `state/moved`.

**Cost.** Moving a gateway takes one more step, as does each mount of a file system whose inodes change. A snapshot of a whole volume keeps the inode, and [can't be told](../limit-snapshots-of-a-machine.md): its confirmations come again, under their old ids.

**Test.** `TestAConfirmationFromBeforeAMigrationGetsNoNumberThatLooksNew`, `TestACopyOfAGatewayStartsOnlyIfItIsSaidToBeTheNewest`.
