# Bug 714: a crowded archive stays `repairing` for long

**How it showed.** In independent model-run tests on shared cores, an archive was still `repairing` 60 s after its return.

**The cause.** Those runs were not kept, but two rules have that effect. One was [bug 692](bug-692-an-index-paused-for-empty-heights.md). The other is that a crowded machine repairs up to 16 times more slowly, at 128 KB/s. A minute's absence at 3,000 transfers a second then takes 3 min 54 s, and signatures alone twice that. The status is true meanwhile, and relays spare what the archive lacks.

**Tried.** With a divisor of at most 4, the test below passes. We did not keep that. The divisor is part of what shortened the waits of [bug 77](bug-77-collapse-on-crowded-machines.md), and we have not measured a mass return without it. Late transfers are worse than a slow repair.

`TestACrowdedArchiveMayRepairAsFastAsABusyChainGrows` is expected to fail.
