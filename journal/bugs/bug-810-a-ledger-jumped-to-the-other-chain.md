# Bug 810: a ledger node jumped to the other chain of a fork before it halted

**How it showed.** In one run of [bug 441](bug-441-way-back-from-a-fork.md) on starved cores, a ledger node of the shorter chain was at the longer's height when it halted. Had all done so, no ledger of the shorter chain would have been left to go on from.

**The cause.** A checkpoint doesn't show which block it descends from. So a ledger that skips also asks for the child of its own last block. But it didn't wait for the answer.

**The fix.** It imports the checkpoint only once that child has come and names its block, or no peer claims to have it.

**The cost.** None as a rule, since the child is asked for before the pieces. If no honest peer has the child any more, one that falsely claims to can delay the import by 15 s. Waiting without limit would have let it stop the return.

`TestALedgerHaltsOnItsOwnChainThoughTheOthersCheckpointComesFirst`, `TestAPeerThatOnlyClaimsToHaveTheNextBlockDoesNotStopASnapshotSync`.
