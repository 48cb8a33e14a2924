# Bug 455: true requests are called contradictory

An independent model-run test of the gateway found it. A taker's hold that named its instruction's account was refused, and so was one that repeated a claim's quantity of 0. The assets moved.

**Cause.** Only the pledge account agreed, and 0 was no valid quantity.

**Fix.** The account that the bonds go to agrees too, and only an instruction needs a quantity above zero.

**Cost.** Nothing.

**Test.** `TestATakerNamesItsReleaseByTheAccountOfItsInstruction`, `TestABuyerIsToldOfItsMarketClaimAndCanHoldIt`.
