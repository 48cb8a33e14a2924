# Bug 423: a migration dropped an accepted change of stakes

**How it showed.** An independent model-run test of running and upgrading nodes found it. `set-stake` was proposed, and its signer's new key waited behind it. After the migration the stakes never changed.

**The cause.** The new chain began with the turn of the keys, and the new key voided the approval.

**The fix.** A migrated chain of version 3 gives the first turns to upgrades and to the table. Which change was proposed can't be carried over, since no outcome shows it. A waiting upgrade is also raised to version 3, or it would be dropped as a step back.

**The cost.** An amendment that waited behind such a key now takes effect, though the old chain would have dropped it.

`TestAnOperatorsNewKeyDoesNotOvertakeWhatItHadApproved`, `TestAnUpgradeThatWasWaitingGoesOnInTheNewestVersion`.
