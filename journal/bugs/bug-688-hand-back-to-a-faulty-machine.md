# Bug 688: a standby handed back to a first machine that was still faulty

**Found by** an independent model-run test of the fix of bug 637, which caused it.

**How it showed.** With 29% of stake away, a needed first machine's line was narrowed, or its ledger port shut. The standby kept handing back to it, and transfers waited 11 to over 40 s.

**Cause.** Its probes passed. They are small, and a validator answered them though it passed no call on. And a ledger node that could check no candidate didn't count as stuck.

**Mended in part.** A validator passes calls on to either twin, which mends the shut port. Owing a verdict counts as stuck, so the standby takes over again. But on a narrow line, or one that loses large packets, each try still kept transfers waiting for up to 17 s.

**Tried, and undone.** Such a machine was kept away for ten minutes while stake was low. Four runs of eight then had no late transfer. But after brief cuts, all relays stayed on standbys that no desk knew, which was worse. Left to try is a probe that moves a block's worth of data.

**Shorter tries.** Each failed try doubled the time for which the first machine might be stuck, from 3 s to 6 and 12 s, which would explain the 17 s. A hand-back now resets that, unless the standby was slow too. This is tested on the rule alone, and not on a real narrow line. The tries themselves remain.

**Mended** by deleting the cause: there is no probe and no automatic hand-back. See [twins](../twins.md#second-design-only-silence).

**Tests.** `TestOnlyAnOperatorHandsBack`, and on real sockets `TestAnOperatorHandsBackByStoppingTheStandby`.
