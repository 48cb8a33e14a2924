# Bug 687: a fork whose longer chain has a handover halts nobody at first

**Found by** an independent model-run test of the fix of bug 441, on real processes.

**How it shows.** The chains met, and nobody halted in the 20 to 40 s watched. The shorter went on, and was healthy. In two longer runs all halted once it had reached the other's height.

**Cause,** by reading. A validator that keeps up takes no handovers from peers, so it can't check the longer chain's seal. The shorter's seal is below the handover, so to the other side it looks merely old.

No fix has been tried.

**Test.** `TestAForkHaltsEveryNodeThoughItsLongerChainHasHandedOver` is expected to fail.
