# Bug 1064: the lab's ambush could miss

`TestFourEquivocatorsOfTenReplaceABlockAndAreFoundOut` failed in 2 of 12 runs, since the attack failed. Both times one side ratified a twin, and the other nothing at that height. No promise was broken.

**Cause,** by a model-run reading that fits both records. An equivocator sprang the ambush as the deputy of an honest proposer, so both twins went to that proposer's side.

**Fix.** It springs only as the first proposer. We first let the test lay up to three ambushes, and took that back, since it could hide a missed fork. The test is unchanged.
