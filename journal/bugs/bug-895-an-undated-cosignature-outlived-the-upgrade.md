# Bug 895: an undated cosignature of version 3 could settle after `void` had succeeded

**Found by** a [model-run review](../review-of-cosigners.md), by reading.

**How it showed.** A day after the upgrade `void` succeeds, since older cosignatures have run out by then. But one with no time never ran out, if the sender gave none either. That is what Go's `Sign` makes without `At`.

**Fix.** On a chain whose genesis is older than version 4, a cosignature needs a time or a ref. A chain that was founded in version 4 has no older ones, and keeps the rule as it was.

**Rejected.** To count it as signed a day before its expiry would revive it on that last day. To refuse it on every chain is the simpler rule, but breaks a signer without a clock where nothing is at stake. Nearly every test of the ledger signs that way too.

**Test.** `TestNothingThatWasCosignedInVersion3SettlesADayAfterTheUpgrade`. The tests that cross an upgrade now date their cosignatures, or their trades would get no outcome.
