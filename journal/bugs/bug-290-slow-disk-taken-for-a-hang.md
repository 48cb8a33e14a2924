# Bug 290: a ledger node on a slow disk was taken for hung

**How it showed.** In a grey day on 2,000 validators, one validator of 198 ended its ledger node, 19 s into the slow disks: "it has work to do, and is neither computing nor waiting for a core or the disk". The new one had caught up 6 s later, and no row was late.

**Cause.** The bench's slow disk was an ordinary sleep before each sync. To the kernel that looks like a deadlock, while a thread that waits for a real disk is in a state of its own. At 20 MB/s, a sync behind 50 MB outlasts the watchdog's 2.5 s.

**Fix.** The bench's disk now waits in that state, as the parent of a `vfork` does. The watchdog is unchanged. We did not tell it of the fault, since the bench would then hide real hangs.

**Cost.** A thread for each slowed sync. A file system whose syncs a signal can interrupt, such as one on FUSE, can still be taken for a hang.

**Test.** `TestTheWatchdogDoesNotTakeASlowDiskForAHang`
