# Bug 1219: the naive ledger put a missed cycle off for a repayment's record time

`tidelab sim --short --liars=false --changes` found the two ledgers apart. A coupon fell due, a repayment's record time came a second later, and the next block was late enough for a cycle to be made up.

The ledger made it up when the chain had stalled, as [the specification](../../docs/specification/settlement.md) says. The naive one stopped its clock at the repayment's record time, and rounded up from there to the next gap. So the fault was in the checker, and no node had a wrong outcome.

It now stops only at a coupon's, as the ledger does. `TestARepaymentsRecordTimePutsNoMissedCycleOff` fails without that. Real days end on a multiple of the default gap, so it took the simulator's days of a second.
