# Bug 292: a statement gave a repo's closing leg the opening leg's direction and date

A newcomer's walk through the manual found it. The row's signed quantities were right, but `direction` said `deliver` for bonds that came back, and `settlement_date` was the opening leg's.

Rows of open trades already went through `AsLeg`, and rows of movements did not. Now both do.

**Test.** `TestEachLegOfARepoHasItsOwnDirectionAndDate`.
