# Bug 276: a hold behind a release that needs an archive

This is open. A gateway was given three relays of seven, none of which had the early history. Its release stayed undecided with `CHECK_HISTORY`, since a release's ref has no height: that is how the ledger knows a repeat.
A hold of the same trade then got no reply. If the release was needless, the trade can settle meanwhile. Since [bug 274](bug-274-repeated-requests.md), that goes for releases without a header too.

The hold can't simply go first, since a relay may yet pass the release on, and that would lift it. One way out is for the gateway to keep its client's used refs up to date from the feed that it reads anyway. That has not been tried.

The test is `TestAHoldDoesNotWaitForAReleaseThatNeedsAnArchive`.
