# Bug 1485: a suspended operator's revoked key signed a restart that took over a healthy chain

**Open.** Nodes with a ledger refuse such a restart now. A desk or a leaf can't know of it.

**How it showed.** An independent model-run test of rights found it. One operator and a revoked key restarted a healthy chain with one validator's Halt. The other three validators took that from their peer, and a receipt was undone.

**The cause.** A restart went by the table's list of operators, which a suspension or a revocation leaves as it is. And a validator took any signed restart from any peer.

**The fix.** A validator that has not halted takes no peer's restart while the chain moves, and none that gives up its final block. It then serves no desk in a stall, and asks for `restart install`. A ledger node tells its validator which operators are barred, and halt files carry that. So `sign`, `install` and every relay refuse a restart that rests on one. [The decision](../judging-a-restart.md) has the options.

**The cost.** After a declared loss, a validator that was away with a sound record needs `install`. The link has a new report, which goes only between builds that know version 5.

**What remains.** A desk that meets the rogue node takes the restart, stops, and calls later receipts given up until it replaces `handovers.json`. A halted leaf takes it too. The cure is for the ledger to take the key out of the table. That needs an amendment which no key signs, and which leaves can't check, so it was not built. `set-operators` closes the gap by hand.

Even that would leave a desk which has yet to learn of the amendment. A smaller step is for the verifiers to call a receipt given up only once the desk has confirmed the restart, and to say that they can't tell until then. The desk would still stop. It was not built, since it changes the status that release 0.3's `verify` gives after every true restart.

`TestAValidatorThatHasNotHaltedKeepsItsFinalBlocksWhateverAPeerShowsIt`, `TestNoRelayTakesARestartThatRestsOnASuspendedOperator`, `TestASuspendedOperatorSignsNoRestartAndNoRelayInstallsOneThatItHasSigned`. `TestNoDeskTakesARestartThatRestsOnASuspendedOperator` is expected to fail.
