# Bug 559: a backup is copied over a gateway

An independent model-run test of the gateway's fixes found it. With `read` and `receipts` emptied, the gateway started, and confirmed a settlement twice.

**Cause.** A file that is overwritten keeps the inode by which the fix of bug 461 goes.

**Fix.** The name of an empty file in `state` also counts the replies, and copying doesn't remove that.

**Cost.** One file for each commit with replies.

**Test.** `TestAJournalThatIsSetBackInPlaceIsRefused`.
