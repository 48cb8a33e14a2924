# Bug 1575: from a cursor of release 0.3, an export can give half of a repayment's supply

**Open.**

**Found by** an independent model-run test of the fixes to the desk's commands.

**How it shows.** An issuer that holds some of its own bonds repays them, and that is its last row under release 0.3. From that cursor it gets the row for all the bonds, but not the one that takes off its own. Its rows add up to a negative supply.

**Cause.** The fix of [bug 1480](bug-1480-repayment-has-no-supply-row.md) puts rows into several outcomes, and an old cursor can lie between them.

**Considered, and not built.** To number the last row before the rounding mends that one case, and leaves an issuer with two accounts. One net row needs earlier outcomes, which may be pruned. A cursor doesn't say which release wrote it, so an export can't make up for an old one. To undo the fix would leave every repayment without rows, which is worse.

**Meanwhile** an issuer exports again from before its first repayment, and books the ids that it lacks. It needs that anyway for repayments that its cursor has passed.

**Test.** `TestACursorOfRelease03GetsAllOfARepaymentsSupplyOrNone` is expected to fail.
