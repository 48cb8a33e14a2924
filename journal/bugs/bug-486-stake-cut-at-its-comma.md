# Bug 486: a stake of `2,600` was set to 2

**Found by.** An independent model-run test of a desk's commands.

**How it showed.** `--stakes` took the line `3,2,600,` under the header `validator,stake,note`.

**Cause.** `Row.Uint` skipped the check for a number that goes on in the next field, whenever the field parsed.

**Fix.** It always makes that check.

**Cost.** None.

**Test.** `TestAWholeNumberIsNotCutAtItsComma`.
