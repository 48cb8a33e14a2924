# Bug 8: old disks forked the chain, with no alarm

**Known issue.** A snapshot of a whole machine or volume still brings back an old signing record unnoticed, and [nothing on that machine can tell](limit-snapshots-of-a-machine.md). So does a directory that is moved aside and back, or a recent copy that is written over the files in place. Remove `data/signing/` after any of those.

**How it showed.** 32.5% of stake was cut off. Then 36% was put back from older copies of its disks, and reached only that group. There were two final chains, 2,766 receipts were void, and every node said `healthy`. Ledger nodes of the first chain exited over and over.

**Cause.** On a stalled chain a validator trusts its signing record, and an old copy looked as sound as the record itself. A final block with another parent was an ordinary error to a ledger node, and a lost fork to a validator.

**Fix.** The record's log begins with its own file's inode and time of birth. If they don't match, the record loses its floor for good, and so counts as lost. It keeps its votes and blocks, in case an operator overrides it.

A validator that sees a seal which conflicts with its final block raises the alarm, and so does a ledger node that fetches such a block. Both then halt, across restarts too.
A validator that lacks the blocks between skips over the conflict, and can't see it. Nor do the nodes of the longer chain, to which nobody sends the shorter.

The first fix missed a ledger node that fetches a checkpoint, as it does once the chains have been apart for a minute or two. It now also asks for the child of its own final block, if some peer such as an archive still has that, and compares the parent.
And one seal with a retired table's keys could halt any newcomer, or any validator that had lost its record. A validator now takes no retired table's seal for a fork.
The second fix missed that the same keys could halt a validator through its lagging ledger node, or by first giving it a forged final block with which the true chain then conflicted. A conflict is now a fork only if neither side rests on a retired table's seal.
A ledger node that replays into any other conflict halts alone, as it does for false results. So a true fork halts no validator once a handover has retired the table of either side.

**Cost.** A validator that is moved to another disk, or whose file system doesn't keep inode numbers, votes again only once the chain has moved. If a third or more come back on copies, the chain [stalls until operators override](limit-lost-records.md), where it used to go on at the risk of a fork.
The log's first record is 16 bytes longer, the link has the report `Forked`, and a validator may leave `data/alarm`.

**Test.** `TestACopyOfTheLogKeepsItsVotesButNothingThatVouchesForThem`, `TestASigningRecordThatIsPutBackFromABackupCountsAsLost`, `TestThoseWhoSeeAFinalBlockThatConflictsWithTheirOwnRaiseTheAlarmAndStop`, `TestASealOfAnotherChainIsAForkAndNothingMoreIsFinal`, `TestAForkThatALedgerNodeHasSeenHaltsItsValidatorAcrossRestarts`, `TestALedgerNodeThatFetchesACheckpointOfAnotherChainRaisesTheAlarm`, `TestTheKeysOfARetiredTableCannotHaltAValidator`, `TestABlockThatARetiredTableHasForgedCannotHaltAValidatorLater`, `TestARetiredTablesBlockShowsALaggingNodeNoFork`. `TestSnapshotsOfWholeMachinesDoNotForkTheChain` is expected to fail.
