# Bug 1525: slow disks are reported as wrong clocks

**Found by** an independent model-run test of machines and their limits.

**How it showed.** All validators shared one clock, and each sync took 2.5 s. Within a minute `/health` said `wrong_clock`, with the chain's time 46 s behind. It didn't name the disk.

**Cause.** `Steady.Compare` blames a clock once final blocks have been over 30 s old for 10 s. It hears of a block only when that is final, and one that was slow to become so is just as old.

**Fix.** The 30 s grow by whatever the last two pairs of blocks took beyond their usual time. That needs no word of when a block was first seen, which a ledger node hears of late too.

A first try took the larger of the two, and not their sum. It passed the test, and failed on real processes, where a pair's two blocks have one time and became final 29 and 41 s after it.

**Cost.** A clock that is ahead is blamed two pairs later after a stall. The status still doesn't name the disk: `tidewater_vote_sync_seconds` shows that.

**Test.** `TestBlocksThatAreOnlySlowToBecomeFinalBlameNoClock`.
