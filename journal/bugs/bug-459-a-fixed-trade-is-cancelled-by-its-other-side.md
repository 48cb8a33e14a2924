# Bug 459: a fixed trade is cancelled by its other side

An independent model-run test of the desks' commands found it. A trade between own accounts with `ModCxlAllwd` false was cancelled under its other TxId.

**Cause.** Only the named side's message was read.

**Fix.** A cancellation is held against both sides.

**Cost.** It waits while such a match is under way.

**Test.** `TestATradeThatMayNotBeCancelledIsNotCancelledByItsOtherSide`.
