# Bug 560: a replay blames the ledger for a cancellation

An independent model-run test of the gateway's fixes found it. The second side of an older trade between own accounts got `CANS` for `CANI`.

**Cause.** The fix of bug 463 needed to know the match, which was before the replay.

**Fix.** The sides are paired by their outcomes, which come just before the cancellation's.

**Cost.** None.

**Test.** `TestAReplayKnowsThatBothSidesOfAnOlderTradeWereCancelledAsAsked`.
