# Bug 688: a standby handed back to a first machine that was still faulty

**Found by** an independent model-run test of the fix of bug 637, which caused it.

**How it showed.** With 29% of stake away, a needed first machine's line was narrowed, or its ledger port shut. The standby kept handing back to it, and transfers waited 11 to over 40 s.

**Cause.** Its probes passed. They are small, and a validator answered them though it passed no call on. And a ledger node that could check no candidate didn't count as stuck.

**Fix and cost.** A validator passes calls on to either twin. Owing a verdict counts as stuck. A first machine whose fault the probes miss is not tried for ten minutes while stake is low. [The rule's entry](../twins.md) has the costs.

**Tests.** `TestAFirstTwinWithAHiddenFaultIsNotTriedWhileStakeIsLow`, `TestAFirstTwinThatOnlySeemsInReachNeverGetsALongerTurn`
