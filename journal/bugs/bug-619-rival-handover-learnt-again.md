# Bug 619: the way back from a fork stalled if operators took it one after another

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Each mended node learnt the other chain's handover again from one that was still halted. No quorum could then be had.

**Cause.** Such handovers were set aside only at a start, and an introduction's were taken before its proof of a fork was looked at.

**Fix.** A validator takes nothing from a node that is halted for a fork which it counts as resolved. Observers and desks ask without such a proof, so the manual has them wait until all validators are mended.

A test of that fix got the same stall from a node of the other chain that had never halted. So the rule by which a start sets handovers aside now guards `History.Extend` too, whoever offers them.

A validator with an empty disk has no block to judge by. But a node that is still on the other chain has never been given `forks_resolved_to`. So certificates now state that number, and a node that is not past it takes no link or introduction from a peer with a lower one. It also judges by its newest final block, and no longer by the one that it started with.

**Cost.** All nodes need the same number. The certificate is a peer's own word, so this stops neither a liar nor an older build. The emptied validator must then be emptied again.

**Test.** `TestANodeThatIsStillHaltedForAResolvedForkTeachesNoHandover`, `TestANodeOfTheKeptChainTakesNoHandoverOfTheOther`, `TestANodeShunsThoseThatMayBeOnAGivenUpChainUntilItIsPastItsEnd`. The last replaces a test that asked an empty history to refuse a sound handover, which it could not tell from the kept chain's.
