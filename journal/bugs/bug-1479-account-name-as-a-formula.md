# Bug 1479: two commands wrote another member's account name as a formula

**Found by** an independent model-run test of a custodian's week, and another of users' rights.

**How it showed.** `frozen` and `take-over-list` wrote the cell `=1+2`.

**Cause.** They wrote CSV without the quoting that statements have.

**Fix.** Both quote such names. `submit` takes the quotation marks off the accounts of a `TAKE_OVER`.

**Cost.** In a file, a `TAKE_OVER`'s account whose name begins with a quotation mark must now be quoted too.

**Test.** `TestNoListOfADefaultHandsASpreadsheetAFormula`.
