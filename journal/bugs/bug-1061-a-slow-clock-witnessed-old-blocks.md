# Bug 1061: a slow clock let the Go client trust a retired table's block

**Found by** a model-run reading of [bug 770](bug-770-rows-sent-again-late.md)'s fix, before its release.

**Cause.** The client spares the history's proof for a block that it verified when that was new. It judged that by its own clock alone. If the clock was slow by more than the time since a table had retired, a thief of that table's keys could have a forged block taken for new, and its receipts believed.

**Fix.** Only a block of the table in force counts, and a verified block from the future ends the trust in all earlier ones.

**Test.** `TestASlowClockWitnessesNoBlock`.
