# Bug 1459: amounts were shown a hundred times too large

**Found by** an independent model-run test of the clients and the desk's commands, and another of users' rights.

**How it showed.** EUR 9,000.00, paid outside, was printed as `outside_amount 900000`, also to its approver. So were `first_amount` and `first_limits`, after `ref already used`.

**Cause.** `printFields` took every amount's currency from the field `currency`, and used no decimals without one.

**Fix.** An amount goes by the currency with the longest prefix of its name. Without one, printing fails.

**Cost.** None.

**Test.** `TestWhatDesksAreToldHasMovedIsTheChangeOfPositions`.
