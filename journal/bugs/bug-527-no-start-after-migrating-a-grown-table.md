# Bug 527: no node started after a migration, if a validator had ever been added

**How it showed.** An independent model-run test of the operator's tools found it. Each said that `addresses.csv` had too few lines.

**The cause.** A node compared the list with the first table, which after a migration has later validators too.

**The fix.** It compares it with the number of founders, as the commands do.

**The cost.** None.

`TestAfterAMigrationTheListOfAddressesStillHasOnlyTheFounders`.
