# Bug 746: the receipt of an undone transfer still verified

**How it showed.** A model-run study restored every validator from a backup, as the manual said. `verify` then passed the receipt of a transfer that no ledger had, even with `forks_resolved_to` on every node.

**The cause.** Both histories had true signatures of the same table. The choice between them was a setting on the nodes, which nobody signed and no verifier saw.

**The fix.** That choice is now [a restart](../restart.md), which travels with the handovers and names the blocks that are kept. Both verifiers call any other proof of the old table given up, and [desks stop until they have confirmed it](../confirming-a-restart.md).

**The cost.** Each desk takes a step by hand after a restart. The TypeScript verifier now follows the operators' keys. A fork that was resolved the old way has no restart, so its undone receipts still verify.

`TestSharedRestarts`, whose cases the TypeScript client runs too, `TestAfterARealForkEachDeskStopsListsWhatItLostAndSettlesItOnce`, `TestADeskOfTheLostChainFindsTheRestartAndForgetsThatChain`, `TestANodeGainsNothingByWithholdingAConfirmedRestart`, `TestAGatewayStopsIfARestartHasUndoneWhatItReported`.
