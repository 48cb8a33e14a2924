# Bug 1064: the lab's ambush can miss

**Open.** `TestFourEquivocatorsOfTenReplaceABlockAndAreFoundOut` failed in 2 of 12 runs, since the attack failed. Both times one side ratified its twin, and the other ratified nothing at that height until the partition ended. No promise was broken. We suspect deputies or early closing, which the ambush predates, and have not traced it.

The test now lays up to three ambushes, and goes on only if one was played in full and nothing was found. That is weaker than one that always succeeds, and so is the same trial with three equivocators. Mend the ambush, and take the loop out.
