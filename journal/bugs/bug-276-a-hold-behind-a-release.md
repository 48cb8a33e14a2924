# Bug 276: a hold behind a release that needs an archive

A gateway was given three relays of seven, none of which had the early history. Its release stayed undecided with `CHECK_HISTORY`, since a release's ref has no height: that is how the ledger knows a repeat.
A hold of the same trade then got no reply. If the release was needless, the trade can settle meanwhile. Since [bug 274](bug-274-repeated-requests.md), that goes for releases without a header too.

The hold can't simply go first, since a relay may yet pass the release on, and that would lift it. It is mended by [marks](../marks-on-requests.md): no request needs an archive any more.

The test is `TestAHoldDoesNotWaitForAReleaseThatNeedsAnArchive`.
