# Bug 1585: a cosigner's hold got no caution, if the kept chain lacked the trade

**Found by** an independent model-run test of the fix for bug 1488.

**How it showed.** A member held a DVP that it had signed under the other side's ref. A restart undid both. The report gave neither a line nor a caution, and the trade settled when it was sent again.

**Cause.** Having no ref on a trade was treated like having one that is used.

**Fix.** Such a trade gets a caution, whether it was held, cancelled or refused. So does a market claim.

**Cost.** None.

**Tests.** `TestACosignerIsToldOfAStoppedTradeThatTheKeptChainLacks`.
