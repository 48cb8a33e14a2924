# Bug 1855: `serve` sent a hold and a release of one trade out of order

**Found by** an independent model-run test of the fix of [bug 1851](bug-1851-a-waiting-release-was-signed-late.md), which caused it. No release had it.

**How it showed.** In a stall, `serve` was given a release and then a hold. The hold ran first, and in version 4 the release lifted it.

**Cause.** The release had a time of its own, and so an envelope of its own. Envelopes may land in any order.

**Fix.** All that is gathered about one trade shares an envelope, with its first release's time. From version 5, a hold and an earlier release each keep their own time, in two envelopes, since either order then leaves the trade held. The new envelope begins with copies of the trade's other instructions, so it passes none of them, and whichever copy comes second is a repeat. So it does with the holds since the last release, which an independent model-run test saw outlast a later release. That also covers a release that was decided before a hold, and reached the client after it. Another such test showed that on real processes: after an outage, `serve` lifted half of its own holds. And a small request that has just been given is signed like any other.

**What failed.** One envelope for all dated a later hold back, and an independent model-run test lifted it with another desk's release. To let the hold leave only if it followed no more than requests kept that fault behind its own trade, and caused [bug 1870](bug-1870-a-later-modification-passes-an-earlier-one.md). To send the release alone instead would let it pass a `CANCEL`.

**Cost.** A second release of a trade, behind a first in one backlog, has the first one's time. So it is cancelled if a hold from elsewhere came between them. The copies are signed and sent twice.

**Test.** `TestWhatIsGatheredAboutOneTradeSharesAnEnvelopeAndPostdatesNoRelease` lands random backlogs' envelopes in random orders. Also `TestAHoldBehindItsOwnTradeAndAReleaseKeepsItsTime` and `instruction.test.ts`.
