# Bug 1576: the audit of feeds passed a hold that was refused for lack of room

**Found by** an independent model-run test of the ledger's fixes, before any release.

**How it showed.** With a `HOLD` changed to `too many open instructions`, `tidelab audit-feeds` found nothing wrong.

**Cause.** The fix of bug 1448 lets other requests end so, and the audit excused that outcome for every kind.

**Fix.** It excuses only those requests.

**Test.** `TestEachLieAboutALockOrADefaultIsCaught`.
