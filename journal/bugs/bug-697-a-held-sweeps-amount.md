# Bug 697: `trades` showed what a held sweep keeps as its amount

**Found by** the test of one view of a trade, when sweeps were added to it.

**How it showed.** A held sweep that was to keep USD 0.30 read like a payment of 0.30.

**Cause.** Only the words for the step `standing` said what the amount is.

**Fix.** The amount is `all but 0.30` at any step, as in the console.

**Cost.** None.

**Test.** "one view of a sweep and a withdrawal", in `views.browser.ts`.
