# Bug 125: a release of part of a trade released all of it

**Found by.** A tester of the clients and connectors, on real processes.

**How it showed.** A `sese.030` released 100 of a held trade of 1,000, by `AddtlInf/Qty`. It was completed, and all 1,000 settled.

**Cause.** The gateway read only `ReqDtls`, though it promises to refuse what it can't honour.

**Fix.** A request is refused if it gives a quantity that is not known to be the trade's whole, or a date from or until which it counts.

**Cost.** A request that gives the remainder of a partly settled trade is refused too, and so is one with a quantity for a trade that the gateway has no entry for. Both pass without it.

**Rerun.** The tester's release now gets `INVM`.

**What the fix left.** All 1,000 still settled if the `AddtlInf` named `NONREF`, or a reference of the request's own: it was taken to be about another trade. Now an addition counts for every request of its message, unless it names the trade of one of them. In a rerun both got `INVM`.

**Test.** `TestAReleaseOfAPartOrForALaterDateReleasesNothing`, `TestAQuantityForOneRequestOfAMessageDoesNotCountForAnother`
