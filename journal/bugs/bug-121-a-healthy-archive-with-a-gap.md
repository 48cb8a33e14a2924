# Bug 121: an archive said that it was healthy while it lacked its history

**Found by.** A tester of the operators' tools, on real processes.

**How it showed.** After each of five returns by snapshot sync, `/health` gave 200 for 0.6 to 0.9 s before it said `repairing`. A script that followed the guide then removed the old `ledger/`, which had the only copy of a receipt's block.

**Cause.** The status used a copy of the first gap, which only the jobs that repair gaps renewed. None of those runs during a sync.

**Fix.** The copy is gone. The status reads the store's list, under a lock that never waits for the disk.

**Rerun.** In five returns the archive never falsely said `healthy`, and it kept its old `ledger/`.

**Test.** `TestAnArchiveIsNotHealthyForAMomentWhileItLacksHistory`
