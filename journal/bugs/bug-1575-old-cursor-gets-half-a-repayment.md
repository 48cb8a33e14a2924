# Bug 1575: from a cursor of release 0.3, an export could give half of a repayment's supply

**Open.** It is left in a narrow case: the last export under 0.3 ended while a repayment was being paid, and the first later one stops at a row of other business, on a page that has nothing of that repayment. A second repayment that begins meanwhile can do the same.

**Found by** an independent model-run test of the fixes to the desk's commands.

**How it showed.** An issuer that holds some of its own bonds repays them, and that is its last row under release 0.3. From that cursor it got the row for all the bonds, but not the one that takes off its own. Its rows added up to a negative supply.

**Cause.** The fix of [bug 1480](bug-1480-repayment-has-no-supply-row.md) puts rows into several outcomes, and an old cursor can lie between them.

**Fix.** A cursor now shows whether release 0.3 wrote it. From an old one, a repayment that began before it has no `supply` rows, like those that ended before it. Rows up to its ending get cursors of the old form, so that this holds if the export stops among them. To get the rows of past repayments, an issuer exports again from before them, and books the ids that it lacks.

**Not built.** To number the last row before the rounding leaves an issuer with two accounts. One net row needs earlier outcomes, which may be pruned. Rows from before the cursor would have cursors that go back. The settlement clock can't show that a repayment is over, since it goes on while holders are paid. To keep the old form for a day after each cursor would keep it for ever at a busy desk. A refusal would stop every issuer whose last row is a repayment.

**Cost.** Release 0.3 can't read the new cursors.

**Tests.** `TestACursorOfRelease03GetsAllOfARepaymentsSupplyOrNone` goes on from every row, one row at a time. `TestOtherBusinessWithinAnOldRepaymentKeepsTheOldCursor` has the rows between. `TestAPageOfOnlyOtherBusinessWithinAnOldRepaymentKeepsTheOldCursor` is expected to fail.
