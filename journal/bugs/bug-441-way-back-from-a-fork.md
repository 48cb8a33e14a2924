# Bug 441: the way back from a fork failed, and the shorter chain still cannot be kept

**How it showed.** An independent model-run test of running and upgrading nodes found it. If the chain that was given up had a handover, the kept chain's ledger nodes exited at every start. If it was the longer, the network stalled for good.

**The cause.** A validator saves the other chain's handovers with the proof of the fork. It also takes that chain's higher seal as final, before the fork is proven.

**The fix.** With `forks_resolved_to`, a validator sets aside the handovers that its own final block contradicts. **The second part is open.** The other chain's block is in the signing record, and taking it back is a new signing rule, which the model must show to be safe first. That has not been tried.

**The cost.** None.

`TestOnlyTheHandoversOfAChainThatWasGivenUpAreSetAside`, `TestTheLongerChainOfAForkCanBeKept`. `TestTheShorterChainOfAForkCanBeKept` is expected to fail.
