# Bug 1558: a restart from a sound backup stalled, since that ledger offered no checkpoint

**Open** for a ledger that has no older checkpoint to replay from.

**How it showed.** An independent model-run test of the operators' tools backed up a relay just after it had caught up by replay. It had the checkpoints 510 and 546, and lacked 528. After a restart from 548 no peer could fetch its ledger.

**The cause.** A checkpoint is offered only with a later block that vouches for it, and that is known only by executing the block. The node opened at 546, so it knew of a witness only for 528.

**The fix.** In that state, between a restart and its first final block, the node opens from the checkpoint before, and replays. That opening takes a few intervals' replay longer.

**What remains.** A ledger whose only checkpoint is too new to be vouched for, as when an earlier restart has cut it back, still offers none. Nor does it if it lacks the blocks since the one before. By reading, copying it by hand to relays with enough stake is a way out.

No block up to the base commits to that checkpoint, so a peer has nothing to check it by. The restart could name its root, but only one relay's file shows that, so that relay could give everyone other positions. To go on from a lower base would lose receipts. Neither was built.

We then went for how a ledger comes to be in that state. [Bug 1813](bug-1813-no-checkpoint-to-offer-after-a-replay.md) mends two ways: a replay no longer ends in a checkpoint that is too new, and a long one no longer forgets the older one's witness. That leaves a chain's first checkpoint, a relay that was too busy to save each, and a ledger that a restart has cut back.

We also tried the opening positions as the checkpoint before. The ledger replayed all its blocks, and still offered none, since a replay doesn't save the checkpoint that the last block vouches for. It would have to, and would still help only a chain that is young enough to have every block. It would also replay blocks of builds that the network has left behind, so a ledger that opens today might not. That was not kept.

`TestALedgerThatSkippedACheckpointOffersOneAfterARestart`. `TestALedgerWithOnlyItsNewestCheckpointOffersOneAfterARestart` is expected to fail.
