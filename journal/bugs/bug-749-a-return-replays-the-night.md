# Bug 749: a ledger node that returns replays a night in place of fetching a checkpoint

**Found by** a model-run study of a busy night on 2,000 validators, at `76608ced`.

**How it shows.** The 66 nodes that returned took a median of 30 s to catch up, and 76 s at worst.

**Cause.** `considerSnapshotSync` wants a checkpoint eight heights ahead, and `costOfReplay` leaves out the settlement clock's work.

**Tried.** Preferring checkpoints, together with [bug 748's trial](bug-748-the-clock-starts-too-fast.md), cut the median to 25 s. It is not merged.

**Test.** None yet.
