# Bug 290: a ledger node on a slow disk was taken for hung

**Open.** In a grey day on 2,000 validators, one validator of 198 ended its ledger node, 19 s into the slow disks: "it has work to do, and is neither computing nor waiting for a core or the disk". The new one had caught up 6 s later, and no row was late. The audit reports it under `no-crash`.

The bench's slow disk is a sleep before each sync, which the kernel doesn't count as a wait for the disk. So a long sync probably looked like a deadlock, and a real disk may not show this. We have not confirmed that, and have no test.
