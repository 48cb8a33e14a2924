# Bug 1590: the gateway signs an earlier release after a link has failed

**Found by** an independent model-run test of the fix of [bug 1571](bug-1571-a-release-lifted-a-failed-links-hold.md).

**How it showed.** A sale was held, and its cover was `WITH` it. A release reached the inbox 10 s before the cover lapsed, while the nodes or the gateway were down. Once they were back, the release lifted the failed link's hold, and the sale settled alone. Release 0.3 does the same.

**Cause.** The ledger goes by the time in a release's signature, and the gateway signs anew at each sending, however old the message is.

**Open.** No fix has been built. Two were weighed against the code:

- To deny the release when the gateway reads of the link's failure leaves a race: after an outage the link fails in the first block, and the release is sent before that is read.
- To sign as of the message's arrival leaves the decision to the ledger, and looks right. But the client dates every signature itself, for a whole envelope, and both it and the nodes hold back what was signed long ago. So it needs a change of the client's sealing, and the time of arrival in the gateway's entries, which there was no time to test.

**Test.** `TestAReleaseThatCameBeforeALinkFailedDoesNotLiftItsHold`, which is expected to fail.
