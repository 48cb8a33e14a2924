# Bug 98: on one run the chain went on, and no desk was answered

**Known issue.** On two runs, desks got no more receipts after a third outage in a row, though blocks went on. We have not found the cause. If you see it, keep the clients' warnings, the nodes' logs and `/health`.

**Found by.** The review of the limits that our documents admitted.

**How it showed.** `tag-team` on 250 validators and 15 small VMs, at `62eb38a`: 72,180 rows were late, all after the third drop. The run's record was not kept.

**Cause.** Unknown. At that commit a relay voted only once it had checked and executed, so one slow relay that the quorum needed could leave nothing but empty blocks. That is a guess.
Bugs 46, 51, 56, 73 and 83 have the same symptom, but the first three need an attacker, and 73's rule is newer.

**Fix.** None, since nothing shows it. No row was late in any of these:

- `62eb38a` on 250 real validators on one machine, at 1,000 transfers a second;
- `b7559b5`, the nearest commit with a simulator of machines, on 15 computers at a slowness of 2, with three stake tables. The worst wait was 8.2 s;
- `cf174e89` in three simulated runs with the real client.

If it is that, a node's `/health` would now say so, since it fails while only empty emergency blocks are made.

**Test.** `TestDesksAreStillAnsweredAfterTheThirdGroupInTurnHasDroppedOut` plays the schedule on ten validators. It passes, so it is not marked as expected to fail.

## The second time

One of six runs of the peak day on the standard deployment, at `b4dc2ac9`. After the third drop, at 87.5 s, none of 180 clients got a receipt again, not even for block 113, which was final at 88.1 s.

- No relay batched anything, and all were idle. Empty blocks followed at the usual pace.
- The clients were not hung: they closed when told to. A new client then read positions at once, and verified receipts of block 113 from the feed.

The best fit is that clients took something of block 113 for a forgery. That bans a relay for ten minutes. But 113 was the newest block for only 1.5 s, too briefly for greetings to get every relay banned, and a ban for receipts should have let some new rows through. The new client accepted that block's stored proof, and reading found no fault in shared proofs or in the sums of keys.
The same faults on 24 validators at 300 a second had a worst wait of 3.4 s.

A client for which no relay has worked for 5 s now lifts its bans, and passes its last failure to `Options.Warn`. The bench prints that. This is no proven fix.
