# Bug 551: transfers waited up to 19.6 s after a cut had healed

**Found by.** An independent model-run test of the core.

**How it showed.** What desks had sent during a cut of 12 to 17 s was answered 12 to 19.6 s after it ended.

**Cause.** Probably [bug 508](bug-508-staggered-deadlines-all-expired.md): give-up times in one envelope passed one after another. It was not traced.

**Fix.** That of bug 508. With it, the same run's worst wait was 4.0 s.

**Cost.** None.

**Test.** `TestAnEnvelopeIsNotHeldBackForDeadlinesThatPassAfterItCame`.
