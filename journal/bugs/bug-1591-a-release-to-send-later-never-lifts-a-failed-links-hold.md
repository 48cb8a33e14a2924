# Bug 1591: a release to send later never lifts a failed link's hold

**Found by** an independent model-run test of the fix of [bug 1571](bug-1571-a-release-lifted-a-failed-links-hold.md), which caused it.

**How it showed.** In protocol version 5, a release was drafted with `--send-later` 5 s after its trade's link had failed. It was `cancelled`, and its ref was used up. The trade stays on hold, and a release without that option lifts it.

**Cause.** Such a signature gives no time, so the ledger can't tell that it was made after the failure.

**Open.** No fix has been tried. The time of the dispatch can't stand in, since a release that was signed before the failure and sent after it would bring bug 1571 back.

**Test.** `TestAReleaseToSendLaterLiftsTheHoldOfALinkThatHadFailed`, which is expected to fail.
