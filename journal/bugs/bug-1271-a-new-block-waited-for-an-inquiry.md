# Bug 1271: catching up waited for an inquiry before each new block

**Found by** modelling [the slowest return](../slowest-returns.md) with short blocks.

**Cause.** A block was asked only of a peer that had claimed it, and peers are asked what they hold every 500 ms. So at the head each block waited for that, and for two round trips. With a block every 400 ms, a relay that was half idle never drew level.

**Fix.** If nobody claims a final block, it is asked once of a peer that keeps up and had the one before. If that peer lacks it, it is left alone for a second, and the request waits for a claim.

**Test.** `TestARelayCatchesUpWithBlocksThatComeFasterThanItsInquiries`.
