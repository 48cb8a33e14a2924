# Bug 1590: the gateway signs an earlier release after a link has failed

**Found by** an independent model-run test of the fix of [bug 1571](bug-1571-a-release-lifted-a-failed-links-hold.md).

**How it showed.** A sale was held, and its cover was `WITH` it. A release reached the inbox 10 s before the cover lapsed, while the nodes or the gateway were down. Once they were back, the release lifted the failed link's hold, and the sale settled alone. Release 0.3 does the same.

**Cause.** The ledger goes by the time in a release's signature, and the gateway signs anew at each sending, however old the message is.

**Fix.** The gateway notes when a release reached the inbox, and has the client sign it as of then, with `SubmitAsOf`. The ledger then decides, by the rule of version 5. Like a draft, such a release is withheld until the chain's time is about the present. To deny it when the gateway reads of the failure would have left a race: after an outage the link fails in the first block.

**A first fix was in part.** It signed a release as it was sent, if a cancellation of a linked trade came before it, since that member means the trade to settle alone. A model-run test then had another partner lapse in an outage, and the release lifted that link's hold too. A signature has one time, so it can't waive one link and not another. To narrow the exception to a trade's only partner would still pass a cancellation that stays pending. So the exception is gone.

**Cost.** Releases share a signature only if they came within the same 100 ms. One that comes right behind the member's own cancellation of a linked trade is denied, and must be sent again. `TestACancellationAndAReleaseKeepTheirOrderThroughAnAFTELink` had that trade settle, and now asks for the denial and a second release. **Versions up to 4 keep the bug,** as they keep bug 1571.

**Test.** `TestNoEarlierCancellationLetsAReleaseLiftALaterLinksHold`, `TestAReleaseThatCameBeforeALinkFailedDoesNotLiftItsHold` and `TestWhatHasWaitedInAQueueIsSignedAsOfItsOwnTime`.
