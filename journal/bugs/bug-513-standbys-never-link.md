# Bug 513: standbys that had taken over never linked to each other

**Found by** an independent model-run test of storage and catching up.

**How it showed.** Three of four validators ran on their standbys, after clean restarts of the first machines. When the fourth died, no transfer confirmed.

**Cause.** Peers dial only published addresses, so two standbys have no link. Nothing moved back, since the validator replaced a ledger node only for silence or for lag behind a moving chain. Bugs 514 and 532 share that cause.

**Fix.** A ledger node that is isolated, or can't execute the next ratified block, gives way to its twin after 3 s. Each further turn is twice as long, up to 96 s, so slow work still ends. A remote ledger node reports isolation when a link changes, and not only with a block.

**What failed.** At first a standby's turns grew too. An independent model-run test cut all ledger nodes apart, so that every validator switched in step. If the cut healed in the standbys' turn, transfers waited up to 41 s. An isolated standby now always gives way after 3 s. A second test still saw waits of 38 s, since calls that hang had not counted as failed. So a standby now counts as isolated from when it takes over until it has links, and that case's longest wait was 2 s in one run. In one such run the chain stayed stalled on the first machines too, which is not explained.

**Not chosen.** Going back to the first machine whenever it is ready would cost a takeover in good times. Publishing two addresses would change the table's format.

**What was left** is in bugs [612](bug-612-restart-undid-a-takeover.md), [614](bug-614-slow-takeover-after-a-stall.md) and [615](bug-615-standbys-without-first-machines.md).

**Since then** [the turns have been deleted](../twins.md#second-design-only-silence), with their test. A validator passes peers' calls on to its active ledger node, so standbys do link.

**Test.** `TestStandbysReachEachOtherThoughTheirFirstMachinesStayDown`
