# Bug 429: after a rotation, an archive with the old key deleted and overwrote sound objects

**How it showed.** An independent model-run test of the operator's tools found it. It removed a new checkpoint, and wrote volumes again under the old key.

**The cause.** It is [bug 293](bug-293-old-key-changed-the-bucket.md), found again.

**The fix.** That bug's.

**The cost.** None.

`TestAnArchiveThatHasYetToNoticeARotationRemovesAndReplacesNothing`.
