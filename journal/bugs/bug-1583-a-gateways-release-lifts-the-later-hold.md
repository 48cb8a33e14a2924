# Bug 1583: a gateway's release, sent again after a restart, lifted the later hold

**Found by** an independent model-run test of the fix for bug 1488.

**How it showed.** A purchase on hold was released and held again through the gateway. A restart undid both requests. The back office sent both again, and the release settled the trade.

**Cause.** The renewal voids the ref of an earlier release. A gateway's has a new ref each time, and is known by a mark that the restart had undone too.

**Fix.** The renewal has a hold with that release's mark, which uses the mark up. Only an open trade remembers marks. So if the kept chain lacks the trade, the report says to run the command again once it is back. Releases are used up only for a trade that is to stay on hold.

**Cost.** One more line for each such release.

**Tests.** `TestADeskThatRenewsAndSendsAllAgainEndsWithTheBooksThatItWouldHaveHad` ("marked requests").
