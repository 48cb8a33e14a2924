# Bug 173: an upgrade could silently undo one that started after it was drafted

**Found by.** A review of the operators' commands, with the fix for bug 166.

**How it showed.** In a test of the ledger. One upgrade changed a parameter, and had yet to start when a second was drafted, for a new version. The second was accepted once the first had started, and set the parameter back. A node that was behind could do the same to an upgrade without a draft.

**Cause.** An upgrade sets every parameter, and the command fills in those that it is not given from the present epoch. Only the order of serials guarded against stale values, and the second upgrade had the later serial.

**Fix.** When an upgrade starts, the ledger raises the serial that the next must exceed to that block's time. The command takes for its serial the time of a block that is no later than the state which it has read, and not its clock's. So stale values are refused however the upgrade is sent.

**Cost.** A rule of the ledger has changed, but no format. An upgrade that was drafted before another started must be drafted and signed again, with `--again`.

**Test.** `TestAnUpgradeThatWasMadeWithoutKnowingOfAnotherCannotUndoIt`.
