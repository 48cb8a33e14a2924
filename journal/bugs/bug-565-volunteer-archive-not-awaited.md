# Bug 565: after a restart, relays didn't wait for an archive that had volunteered

**How it showed.** An independent model-run test of the fixes found it. They would prune its blocks if it came back over two minutes after them.

**The cause.** The fix of bug 425 waited only for archives by stake.

**The fix.** A relay waits for every relay that it has not reached since it started.

**The cost.** A relay that is gone for good keeps the others at twice `keep_blocks`, until it is retired.

`TestARelayThatRestartsWaitsForAnyRelayThatMayBeAnArchive`.
