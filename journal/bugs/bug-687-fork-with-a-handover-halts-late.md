# Bug 687: a fork whose longer chain has a handover halts nobody at first

**Found by** an independent model-run test of the fix of bug 441, on real processes.

**How it showed.** The chains met, and nobody halted in the 20 to 40 s watched. The shorter went on, and was healthy. In two longer runs all halted once it had reached the other's height.

**Cause.** A validator that kept up took no handovers from peers, so it couldn't check the longer chain's seal. The shorter's seal is below the handover, so to the other side it looked merely old.

**Fix.** A validator takes a relay's handovers at any time. A leaf's are still taken only while it may be behind.

**Cost.** A faulty relay can now have a validator that keeps up refute one false handover, once, off the thread that votes.

**Test.** `TestAForkHaltsEveryNodeThoughItsLongerChainHasHandedOver`.
