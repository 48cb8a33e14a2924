# Bug 1571: an earlier release lifted the hold of a failed link

**Found by** an independent model-run test of the fix of [bug 1540](bug-1540-a-release-lifted-a-revocations-hold.md).

**How it showed.** A sale was linked `with` its cover, and its release awaited approval. The cover lapsed, which put the sale on hold. The release was approved, and the sale settled alone.

**Cause.** Nothing told the release that the link had failed after it was made.

**Fix.** From protocol version 5, the trade notes the time as of which its link failed, and a release that was not signed after that is `cancelled`. That also stops one which was merely on its way. To cancel the waiting releases as the link fails was rejected: links fail on the settlement clock, so a backlog would have decided which were waiting.

**Cost.** A release whose signature gives no time can't lift such a hold, so four in the ledger's scripts now give one. Both clients give one, and so do the commands, except with `--send-later`: see [bug 1591](bug-1591-a-release-to-send-later-never-lifts-a-failed-links-hold.md). The gateway signed anew at each sending, which was [bug 1590](bug-1590-the-gateway-signs-an-earlier-release-after-a-link-has-failed.md). **Versions up to 4 keep the bug.**

**Test.** `TestScripts`, with the script `releases`.
