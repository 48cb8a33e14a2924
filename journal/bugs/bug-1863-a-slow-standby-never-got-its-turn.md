# Bug 1863: a standby that took over 4 s to link was thrown out for ever

**Found by** an independent model-run test of the fix of bug 1803, which caused it.

**How it showed.** A first machine was cut off, and its sound standby was 750 ms from its peers. Each try ended just before the link was up, and the chain stalled.

**Cause.** Every try had exactly 4 s.

**Fix.** Only the first two have. Later ones get up to 8 s more, at random.

**Cost.** The case paid after 52 s, in one run. Before the fix of bug 1803 it took 10 and 28 s, and release 0.3 stalls.

**Test.** `TestAStandbyThatIsTriedInVainHasOnlyTheShortestTurn`, which had asked for 4 s on every try. `TestVainTriesAreForgottenInGoodTimes` checks that a later outage begins with short tries again.
