# Bug 1525: slow disks are reported as wrong clocks

**Open.** Found by an independent model-run test of machines and their limits.

**How it shows.** All validators shared one clock, and each sync took 2.5 s. Within a minute `/health` said `wrong_clock`, with the chain's time 46 s behind. It didn't name the disk.

**Cause.** `Steady.Compare` blames a clock once final blocks have been over 30 s old for 10 s. It hears of a block only when that is final, and one that was slow to become so is just as old.

**Test.** `TestBlocksThatAreOnlySlowToBecomeFinalBlameNoClock` is expected to fail. It plays those times, and no disk. A cure must also tell the clock when a block was first seen, so the test will need that call.
