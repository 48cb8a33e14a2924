# Bug 203: a last segment that was unreadable for a while stopped every later start

**Found by.** A review of the store.

**How it showed.** The segment that a snapshot sync had begun at height 201 couldn't be read at one start, so the log went on from height 61 in a new one. The next start could read both, and refused them as out of order.

**Cause.** Segments that a start had passed over stayed in the log.

**Fix.** A start renames them to end in `.aside`, and leaves empty files in their place. Their blocks are fetched again, as before.

**Cost.** Nothing reads or removes those files, since they may have the only copies. [The operator can](../../docs/storage.md) put one back, or remove it.

**Test.** `TestALastSegmentThatWasUnreadableForAWhileStopsNoLaterStart`, `TestASegmentThatWasSetAsideCanBePutBack`
