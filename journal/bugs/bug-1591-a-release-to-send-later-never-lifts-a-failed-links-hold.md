# Bug 1591: a release to send later never lifts a failed link's hold

**Found by** an independent model-run test of the fix of [bug 1571](bug-1571-a-release-lifted-a-failed-links-hold.md), which caused it.

**How it showed.** In protocol version 5, a release was drafted with `--send-later` 5 s after its trade's link had failed. It was `cancelled`, and its ref was used up. The trade stays on hold, and a release without that option lifts it.

**Cause.** Such a signature gives no time, so the ledger can't tell that it was made after the failure.

**Fix.** The trade also notes the height of the block that told of the failure. Such a release lifts the hold if its `checked` is at least that, since its signer has then seen that block. `release --draft --send-later` signs the newest height. The time of the dispatch can't stand in, since a release that was signed before the failure and sent after it would bring bug 1571 back.

**Cost.** That draft reads the member's used refs, which may need an archive, and warns if it can't. One that is drafted offline shows no height, and nothing tells it from one that was signed before the failure, so it is still `cancelled`.

**Test.** `TestAReleaseToSendLaterLiftsTheHoldOfALinkThatHadFailed`, whose release now has a `checked`, and `TestAReleaseThatIsDraftedToSendLaterLiftsAFailedLinksHold`.
