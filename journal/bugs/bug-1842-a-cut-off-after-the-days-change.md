# Bug 1842: a cut-off could be set after the day's change

**Found by** an independent model-run test of upgrades.

**How it showed.** On a network whose day changes at 11:49, `set-cutoffs --zone UTC --fop-cutoff 13:00` settled, though that time is on the next date.

**Cause.** Only a cut-off in another zone than the genesis file's was checked.

**Fix.** The command refuses it in any version, and the ledger by the rule `CutOffsPrecedeTheDayChange`.

**Test.** `TestACutOffIsWithinItsDateInTheNetworksOwnZoneToo`.
