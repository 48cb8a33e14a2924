# Bug 592: an archive read its whole bucket again at each volume that it took over

**Found by** `TestANewArchiveAndANewObserverStartFromABucket`, run three times at once on four cores.

**How it showed.** A new observer stayed `repairing` for over a minute, while another archive was still adding the volumes below its checkpoint.

**Cause.** One number said how many of the oldest volumes were unread, and each takeover set it to all of them.

**Fix.** It reads from the oldest up, and a takeover only moves the end.

**Cost.** None.

**Test.** `TestAnArchiveThatTakesOverMoreVolumesReadsEachOnce`
