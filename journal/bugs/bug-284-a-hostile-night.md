# Bug 284: one member's spare room delayed a stranger's funded trade at midnight

**How it showed.** A member that filled its 2^20 places of spare room with a gridlock made a stranger's funded dated payment 160 s late, as a business day started.

**Cause.** Every dated trade went through a cycle, and the clock finishes one moment before the next.

**Fix.** [A funded trade](../funded-trades.md) settles as it falls due, also ahead of the clock. It is now 0 s late. Other trades still wait: see [287](bug-287-netting-waits-for-a-hostile-night.md).

**Test.** `TestOneHostileMemberAtMidnightDelaysAStrangerByAtMostFourSeconds`, and the script `funded`.
