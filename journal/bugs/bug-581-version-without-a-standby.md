# Bug 581: a version starts though a standby that is down has the old build

**Found by** an independent model-run test of the fix of bug 517, on real processes.

**How it shows.** A validator restarts while its old standby is down, and says Ready. The standby later exits, so the next failure of its twin stops transfers.

**Cause.** A validator knows only the versions of the ledger nodes that it has heard since it started. To wait for one that it has never heard would let a dead standby hold up an upgrade. No fix has been tried, and no test shows it.
