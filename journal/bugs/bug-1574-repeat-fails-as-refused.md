# Bug 1574: a repeat failed as if refused, when its receipts' file could not be opened

**Found by** an independent model-run test of the fixes to the desk's commands.

**How it showed.** `submit` settled a file on a full disk, with status 3. The disk went read-only, and the repeat had status 1. So had `status --wait` for a settled trade, if `--receipt` named a file of another kind.

**Cause.** Only failures to write were marked, and not those of the checks that come first.

**Fix.** Any fault of `--receipts` or `--receipt` gives status 3.

**Cost.** A mistyped path does too. The message names it.

**Test.** `TestOnlyARefusalOrBadInputFailsPlainly`, `TestWhatHasSettledButCannotBeReportedIsUndecided`.
