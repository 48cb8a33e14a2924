# Bug 19: no node was an archive by default, and nothing warned of a network that had none

**Found by.** The review of the limits that our documents admitted.

**How it showed.** A network whose operators all took the defaults pruned every block after a day, in silence. Its older receipts could never be fetched again.

**Cause.** `--archive` was off everywhere, and no node knew what the others kept.

**Fix.** `init` makes archives of the three largest validators of the genesis, and says so. Making every relay one would fill all their disks on the same day. An archive makes itself known to every relay once a minute.
A relay that prunes, and hears of none for five minutes, logs a warning, gives that as the reason in its status, and sets `tidewater_no_archive`, which has an alert.

**Cost.** Those three validators' disks fill for ever unless they give `--archive=false`, and `init` prints one more line for them. A relay that falsely claims to be an archive silences the warning.

**Test.** `TestTheLargestFoundersAreArchivesUnlessTheySayOtherwise`, `TestARelaySaysWhenArchivesHoldNoMoreThanAThirdOfStake`
