# Bug 563: after `--refs-since`, a gateway wrote false statements

**How it showed.** An independent model-run test of the fixes found it. A replay gave the holdings of a day that had been given up, worked back through movements that were missing.

**The cause.** The fix of bug 422 left the gateway out.

**The fix.** It refuses a replay from before the migration, and an old state that had not reached the first kept height.

**The cost.** The days between that height and the migration can't be replayed either.

`TestAGatewayReportsNothingOfHistoryThatWasGivenUp`.
