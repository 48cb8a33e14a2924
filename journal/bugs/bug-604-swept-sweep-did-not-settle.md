# Bug 604: a sweep that moved cash and was cancelled "did not settle"

**Found by.** An independent model-run test of the clients.

**How it showed.** A sweep had moved USD 4,900. `void` then exited with 0, `submit` said "did not settle", and so did the console.

**Cause.** A sweep's ending has no total, and all three took that for nothing moved.

**Fix.** They say that it may have moved cash, and `void` fails. A running total in the ledger would say more, but would not mend the receipts that exist.

**Cost.** A sweep that never moved anything gets the same caution.

**Test.** `TestACancelledSweepIsNotSaidToHaveMovedNothing`, and "does not say that a cancelled sweep moved nothing" in `sdk/typescript/test/console.browser.ts`.
