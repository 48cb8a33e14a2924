# Bug 748: the settlement clock starts with a whole budget, and is slowed too late

**Found by** a model-run study of a busy night on 2,000 validators, at `76608ced`.

**How it showed.** The night's first two closing blocks had 149,000 and 172,000 outcomes, and took the slowest node that was needed 7 s.

**Cause.** `paceAt` goes by the gap between blocks, which shows a closing block's cost one pair too late.

**Fix.** In protocol version 4 a backlog begins at a quarter of the budget, which grows only after quick pairs of blocks. [The journal](../a-night-without-pauses.md) has the figures.

**Test.** `TestABacklogBeginsWithSmallBlocks`.
