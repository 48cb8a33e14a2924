# Bug 232: fed retries hold up a funded dated trade for far more than 64 cycles

**Known issue.** A member that keeps a backlog of retries going can have a waiting DVP with priority, in which it is the buyer, held back for 2,048 blocks. The seller's lesser dated trades from the same position wait with it, though there is enough for all, and bug 213's limit of 64 cycles doesn't end that. The DVP shows `awaiting securities` meanwhile. Hold the DVP to end the delay.

**Found by.** A tester of the core.

**How it showed.** On four validators, a member fed retries as in [bug 213](bug-213-a-fed-backlog-of-retries.md). Another had sold it one bond, in a `high` DVP that waited for the bond. The seller then got 1,000 bonds, and had a dated delivery of 5 to a third member. That settled only once the feed had stopped, after 127 cycles and 254 s. With a harmless buyer it took one cycle.

**Cause.** The DVP is held back by the reserve of the buyer's cash, which has too many contenders to look at. It is short, so each postponement counts once and not 32 times. A due trade that must give way to it is postponed, whatever its own count and however much the position holds.

**Fix.** None yet. The documents gave 64 cycles as a bound on any delay by retries, and no longer do.

**Cost.** None.

**Test.** `TestRetriesThatNeverEndHoldUpATradeBehindAHeldBackOneOnlyForSoLong`, which is expected to fail.
