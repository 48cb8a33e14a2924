# Bug 1485: a suspended operator's revoked key signed a restart that took over a healthy chain

**How it showed.** An independent model-run test of rights found it. One operator and a revoked key restarted a healthy chain with one validator's Halt. The other three validators took that from their peer, and a receipt was undone.

**The cause.** A restart went by the table's list of operators, which a suspension or a revocation leaves as it is. And a validator took any signed restart from any peer.

**The fix.** A validator that has not halted takes no peer's restart while the chain moves, and none that gives up its final block. It then serves no desk in a stall, and asks for `restart install`. A ledger node tells its validator which operators are barred, and halt files carry that. So `sign`, `install` and every relay refuse a restart that rests on one. [The decision](../judging-a-restart.md) has the options.

A desk or a leaf has no ledger, and at first still took such a restart from any node. Now it asks the relays. It passes over a restart that a third of stake lacks, unless a third has it. If too few answer to tell, a desk stops for its owner, and a halted leaf goes on, since no other chain is left. And no verifier calls a receipt given up until its owner has confirmed the restart: until then it is unproven.

To wait for a third in every case would have each leaf need `install` after the loss of two-thirds. To go by the Halts in the restart fails when all have halted, and a thief drafts from their files. An amendment that takes the key out of the table would still leave a desk that has yet to learn of it.

**The cost.** After a declared loss, a validator that was away with a sound record needs `install`. The link has a new report, which goes only between builds that know version 5. Leaves follow a restart after the relays, by up to 5 s and half a second for each three relays. An auditor must run `restart confirm` to get `given up`, where release 0.3 needed only the handovers. The exit status is 1 either way.

`TestAValidatorThatHasNotHaltedKeepsItsFinalBlocksWhateverAPeerShowsIt`, `TestNoRelayTakesARestartThatRestsOnASuspendedOperator`, `TestASuspendedOperatorSignsNoRestartAndNoRelayInstallsOneThatItHasSigned`, `TestNoDeskTakesARestartThatRestsOnASuspendedOperator`, `TestAVerifierCallsNoBlockGivenUpOnASuspendedOperatorsWord`, `TestOneNodesRestartStopsNoDeskOfASoundChain`, `TestNoLeafTakesARestartThatItsRelaysRefuse`, and `restarts.test.ts`.
