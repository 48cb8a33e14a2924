# Bug 469: anyone could edit a day's statement

**Found by** an independent model-run test of the verifiers.

**How it showed.** With a late `first_height` added to its period, and a later statement's proof, a day that closed with CHF 100 verified with CHF 1,000,100. A height of 9 could also be spelt 8.99999999999999999.

**Cause.** The verifier took any mix of dates and heights, so an outcome could be both before the period and after it. Files were compared as floats, and their text was not checked.

**Fix.** Only the periods that can be drawn verify: heights, dates, or dates that are cut short exactly where the pages end. Files are compared by the strict parser.

**Cost.** Nothing.

**Test.** `TestTrueProofsProveNoPeriodThatMixesDatesAndHeights`, `TestTextsThatOnlyDecodeAlikeAreNotTheSame`.
