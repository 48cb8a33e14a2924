# Bug 18: a ref log that could not be recomputed was deleted

**Found by.** The review of storage.

**How it showed.** An archive with a damaged ref log replayed from its first block, stopped at a gap at height 3, and had by then deleted the sound entries that mending the log by hand needs.

**Cause.** The first append after starting from the opening positions replaced the log, as it does after a snapshot sync, when the old entries are of no more use.

**Fix.** If the new log begins below the old one, the old files are set aside until the log has grown past them.

**Cost.** The disk holds both logs meanwhile. That goes for an archive's index of all refs too, if its first file is lost.

**Today.** There is no ref log to delete: [used refs are pages of the state](../refs-once.md), and go with each checkpoint.

**Test.** `TestEveryCheckpointThatIsKeptKeepsItsRefs`, `TestAJumpOverAllRememberedRefsSurvivesAFailureAtAnyWrite`.
