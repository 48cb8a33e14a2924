# Bug 98: on one run the chain went on, and no desk was answered

**Known issue.** On one run of an earlier design, desks got no more receipts after a third outage in a row, though blocks went on. We have not found the cause or seen it again. If you do, keep the nodes' logs and `/health`.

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
