# Bug 748: the settlement clock starts with a whole budget, and is slowed too late

**Found by** a model-run study of a busy night on 2,000 validators, at `76608ced`.

**How it shows.** The night's first two closing blocks had 149,000 and 172,000 outcomes, and took the slowest node that was needed 7 s.

**Cause.** `paceAt` goes by the gap between blocks, which shows a closing block's cost one pair too late.

**Tried.** Starting at a quarter of the budget, and preferring checkpoints, cut the late rows from 185,000 to 107,000, and the longest gap from 14.8 to 7.2 s. The worst wait went from 71 to 73 s. It changes the ledger's rules, and is not merged.

**Test.** `TestABacklogBeginsWithSmallBlocks` is expected to fail.
