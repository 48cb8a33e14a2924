# Bug 714: a crowded archive stayed `repairing` for long

**How it showed.** In independent model-run tests on shared cores, an archive was still `repairing` 60 s after its return.

**The cause.** Those runs were not kept, but two rules have that effect. One was [bug 692](bug-692-an-index-paused-for-empty-heights.md). The other is that a crowded machine repaired up to 16 times more slowly, at 128 KB/s. A minute's absence at 3,000 transfers a second then took 3 min 54 s.

**The fix.** An archive's rate is divided by 4 at most, so it fetches blocks as fast as that chain grows. Other relays keep the divisor of 16, which is part of what shortened the waits of [bug 77](bug-77-collapse-on-crowded-machines.md). By default the archives are the few largest validators, so a crowd that returns has few of them.

**The cost.** On a starved machine an archive's repair takes up to four times the share that it did. We have not measured a mass return of a network in which every relay is an archive.

`TestACrowdedArchiveMayRepairAsFastAsABusyChainGrows`.
