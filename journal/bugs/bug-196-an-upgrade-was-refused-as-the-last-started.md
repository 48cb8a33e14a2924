# Bug 196: an upgrade was refused if it was made just as the last one started

**Found by.** A review of the fix for [bug 173](bug-173-upgrade-undoes-another.md), which caused it.

**How it showed.** In a test on real processes, `upgrade` was rejected as overtaken, though it had read the values of the upgrade before it.

**Cause.** Its serial is the time of the newest block, and must be above that of the block in which the last upgrade started. To add a millisecond would not be safe, since two blocks can have the same time.

**Fix.** The command waits while an upgrade has started and is not yet in force.

**Cost.** It then takes a few blocks longer, and in a stall at that moment it writes no draft.

**Test.** `TestAnUpgradeThatIsMadeJustAsTheLastStartsIsAccepted`
