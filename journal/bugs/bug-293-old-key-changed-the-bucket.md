# Bug 293: a node with a bucket's old key removed and replaced what was under the new one

**How it showed.** [A review](../test-review.md) found it by reading, and guessed that it could cost a manifest. The test showed more. An archive that had yet to notice a rotation removed 2 manifests and 16 pieces. It also wrote 6 volumes, 15 pieces and a day's books again under the old key, and 30 new objects.
No history was lost, but a leaked key opened all of those, even after `bucket reencrypt`. An observer that was fetching a checkpoint removed all 22 of its pieces.

**The cause.** To an old key, an object under a newer one looks damaged. A node learnt of a rotation only by reading the settings, once a minute.

**The fix.** It reads them before each write or removal. Nothing is under a new key until the settings are, so damage that was seen before they opened is real. Only a write that is under way at the moment of the rotation can still land under the old key.

**The cost** is one small request for each change, which took two already.

`TestAnArchiveThatHasYetToNoticeARotationRemovesAndReplacesNothing`, `TestAnObserverWhoseKeyIsRotatedWhileItFetchesACheckpointRemovesNoPiece`.
