# Bug 1552: after two restarts, `restart lost` vouched for heights that the first had undone

**Found by** an independent model-run test of the operators' tools.

**How it showed.** A payee gave its own receipts, which all stood, and was told that everything up to height 138 did. The first restart had undone a credit at height 133.

**Cause.** The height came from the last restart, unless a record that was given had been lost in an earlier one.

**Fix.** Every restart since the oldest record counts, whether or not that record stands. With no dated record, all do. The report also lists each restart's own height.

**Cost.** A desk that gives very old records reads its history from the first restart after them.

**Tests.** `TestHeightsThatAnEarlierRestartUndidAreNotSaidToStand`.
