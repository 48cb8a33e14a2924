# Bug 1438: a pacs.002 with an unknown status was deleted in silence

**Found by** an independent model-run test of the connectors.

**How it showed.** Files with `CANC`, `acsc` or no status vanished from the inbox, with no line in the log.

**Cause.** Every code but three counted as pending.

**Fix.** The pending codes are listed. Any other file stays, is logged, and fails `/health`.

**Test.** `TestOnlyAClearAndFinalAnswerDecides`.
