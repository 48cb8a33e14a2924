# Bug 134: copying files from a backup restored nothing, and hid the blocks that an archive still had

**Found by.** A tester of the operators' tools, on real processes.

**How it showed.** The only archive lost its disk and came back with a gap. As the guide said, its operator copied the missing files from a backup into `ledger/chain/`. The gap stayed, and some 400 newer blocks, which no other node had, were reported missing too.

**Cause.** Segments are numbered as they are written, so after a lost disk or a restore the same name means other heights. The highest number was taken for the log's end. And there was no way at all to join a backup with a newer `ledger/`.

**Fix.** A node refuses to start, and names the files, if a segment begins below the one before it. An archive's repairs look first in `ledger/backup`, if the operator has put another ledger there, and check what they find as they would a peer's answer. The guide says to do that, and never to copy segments.

**Cost.** Each start reads up to 256 more headers, or all of them if the log ends below a checkpoint. So a stray file that is further back, or whose heights happen to be in order, is not refused. Blocks come from a backup no faster than from a peer, at 2 MiB a second.

**Test.** `TestASegmentOfAnEarlierLifeIsRefusedAndHidesNoBlock`, `TestAnArchiveFillsItsGapFromABackupButBelievesNothingFalseInIt`
