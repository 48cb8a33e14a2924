# Bug 619: the way back from a fork stalled if operators took it one after another

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Each mended node learnt the other chain's handover again from one that was still halted. No quorum could then be had.

**Cause.** Such handovers were set aside only at a start, and an introduction's were taken before its proof of a fork was looked at.

**Fix.** A validator takes nothing from a node that is halted for a fork which it counts as resolved. Observers and desks ask without such a proof, so the manual has them wait until all validators are mended.

A test of that fix got the same stall from a node of the other chain that had never halted. So the rule by which a start sets handovers aside now guards `History.Extend` too, whoever offers them. **One part is open.** A validator with an empty disk has no block to judge by. It can still take the other chain's handover, and must then be emptied again. It can no longer pass that on to the kept chain's nodes.

**Cost.** None.

**Test.** `TestANodeThatIsStillHaltedForAResolvedForkTeachesNoHandover`, `TestANodeOfTheKeptChainTakesNoHandoverOfTheOther`. `TestANodeWithAnEmptyDiskTakesNoHandoverOfAChainThatWasGivenUp` is expected to fail.
