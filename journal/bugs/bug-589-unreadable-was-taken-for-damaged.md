# Bug 589: two 500s from the store made a node delete a sound checkpoint

**Found by** a model-run review of the fix of bug 544.

**How it showed.** In a test, an archive deleted the bucket's sound manifests while the store answered 500 for them, and a new observer deleted sound pieces. An archive that met such a failure at a file from before a migration did not ask the bucket for it again until a restart.

**Cause.** Since bug 544, an object at which a working store fails twice counts as damaged. That is right for writing it again, but three callers took it for proof.

**Fix.** `vault.ErrUnreadable` tells the two apart. Such a manifest goes only for its age, and no piece is removed meanwhile. Such a piece stays. A file is asked for again after a minute.

**Cost.** None.

**Test.** `TestACheckpointThatTheStoreFailsToReadIsRemovedOnlyForItsAge`, `TestANewObserverRemovesNoPieceThatTheStoreFailsToRead`, `TestTheHistoryFromBeforeAMigrationComesBackFromTheBucketAlone`
