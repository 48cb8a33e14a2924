# Bug 1855: `serve` sent a hold and a release of one trade out of order

**Open** for a hold that waits in a backlog behind both its own trade's instruction and a release. It has that release's time, so another desk's release from in between can lift it. `TestAHoldBehindItsOwnTradeAndAReleaseKeepsItsTime` is expected to fail.

**Found by** an independent model-run test of the fix of [bug 1851](bug-1851-a-waiting-release-was-signed-late.md), which caused it. No release had it.

**How it showed.** In a stall, `serve` was given a release and then a hold. The hold ran first, and in version 4 the release lifted it.

**Cause.** The release had a time of its own, and so an envelope of its own. Envelopes may land in any order.

**Fix.** All that is gathered about one trade shares an envelope, with its first release's time. That at first dated a later hold back too, and an independent model-run test lifted it with another desk's release. So from version 5, a hold that follows only holds, releases, modifications and cancellations gets its own envelope and time, since either order then leaves the trade held. A third test showed that it must do so only if that time is the later one. And a small request that has just been given is signed like any other.

**Cost.** A second release of a trade, behind a first in one backlog, has the first one's time. So it is cancelled if a hold from elsewhere came between them.

**Test.** `TestWhatIsGatheredAboutOneTradeSharesAnEnvelopeAndPostdatesNoRelease`.
