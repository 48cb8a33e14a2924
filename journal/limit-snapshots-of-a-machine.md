# Limit: a machine can't tell that all of it was rolled back

**Known issue.** If a third of stake or more is malicious or rolled back to snapshots of whole machines, and reaches only validators that missed its later votes, two chains can become final. Every node halts once they meet. Remove `data/signing/` after any rollback.

Take two runs. In the first, group `A` (36%) is switched off at time `t`, group `B` (32%) is cut off at `t`, and group `C` (32%) goes offline. Later `A` is switched on and reaches `B`. They are a quorum, and must resume.

In the second, `A` is snapshot at `t`, and `B` is cut off. `A` and `C` go on and give receipts. Then `A` is put back, and reaches only `B`.

Every bit on the machines of `A` and `B`, and every message that they get, is the same in both runs. Their clocks are too. So whatever resumes in the first run forks in the second.
Only something outside the snapshot could tell them apart, such as a counter in a hardware signer, or a witness that is asked before every vote. We assume neither.

What a file system does allow [is done](bugs/bug-8-old-disks-forked-the-chain.md): a copy, a record that is written over in place, and a directory that was moved aside and back are all noticed.
That misses a record that comes back together with every file that the validator writes, as in a snapshot, or when its whole home was put aside while another ran in its place.
It also misses a snapshot of `data/` alone, unless the log has been rewritten since, which it is at every start and after each 256 KiB of records.

`TestSnapshotsOfWholeMachinesDoNotForkTheChain` plays the second run, and is expected to fail.
