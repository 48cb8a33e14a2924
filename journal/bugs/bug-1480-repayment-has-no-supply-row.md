# Bug 1480: a repayment left the issuer's statement with the bonds outstanding

**Found by** an independent model-run test of a custodian's week.

**How it showed.** After `repay`, the issuer's rows still added up to all that it had issued.

**Cause.** `supplyOf` knew four kinds.

**Fix.** A settled `REPAY` has a row for all the bonds. The issuer's own are among its movements already, so each of those holdings has a row that takes it off. One net row would depend on earlier outcomes, which an export from a cursor doesn't have.

**Cost.** Release 0.3 can't verify a new statement that has such a row. Its own still verify.

**Test.** `TestWhatDesksAreToldHasMovedIsTheChangeOfPositions`, and `TestAStatementOfRelease03WithAClosingLegAndARepaymentStillVerifies`.
