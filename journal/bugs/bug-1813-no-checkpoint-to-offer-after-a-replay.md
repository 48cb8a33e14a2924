# Bug 1813: after a replay, a ledger could have no checkpoint to offer

**Found by** an independent model-run test of the fix of bug 1558, as a lead. A unit test confirmed it. It was not shown on real processes.

**How it showed.** With an interval of 8, a ledger had the checkpoint 8, replayed up to 24, and saved 24. After a power cut at 25, 26 or 27 it offered nothing. After a replay of twelve intervals it offered nothing even without one. A chain that stopped there, for lack of relays with the ledger, could not have gone on.

**Causes.** A replay saves no checkpoint, and the first one after it was saved before any block vouched for it. A ledger that opens from that knows only a witness for the one that it skipped. Also, witnesses were kept for 8 intervals, while a replay may skip 16. That undid the fix of bug 1558 for a long replay.

**Fix.** A checkpoint that follows a skipped one is saved only once it is vouched for, as during a replay. Witnesses are kept for as long as a replay may skip.

We didn't make every start do what bug 1558's does. That would slow the start of any relay that had been too busy to save each checkpoint. Such a relay may still offer none after a power cut, until the chain has made half an interval of blocks or is restarted.

**Cost.** That one checkpoint reaches the disk up to half an interval later.

**Test.** `TestALedgerOffersACheckpointWhereverItsPowerIsCutAfterAReplay`.
