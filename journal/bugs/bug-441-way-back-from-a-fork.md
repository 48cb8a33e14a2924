# Bug 441: the way back from a fork failed, and the shorter chain still cannot be kept

**How it showed.** An independent model-run test of running and upgrading nodes found it. If the chain that was given up had a handover, the kept chain's ledger nodes exited at every start. If it was the longer, the network stalled for good.

**The cause.** A validator saves the other chain's handovers with the proof of the fork. It also takes that chain's higher seal as final, before the fork is proven.

**The fix.** With `forks_resolved_to`, a validator sets aside the handovers that its own final block contradicts. **The second part is open.** Two ways that need no new signing rule were looked at in the simulator:

- Remove every signing record, let the ledger nodes say what is final, and override. The chain stayed at height 25, since the list of batches of the ratified block 26 was only in those records.
- Forget only the other chain's final block, and keep all votes. But in five runs of eight, all seven validators of the shorter chain had voted on the longer before they halted.

So they would have to vote below heights at which they have voted. `spec/checks/returning-too-soon.smt2` finds two sealed blocks at one height once validators may do that while one returns without its record, as those of the other chain do. They would also sign twice at those heights later, which is evidence against them. The stall is the safer failure. A mend would have to keep a validator from voting on a chain before it has seen that this continues its own.

**The cost.** None.

`TestOnlyTheHandoversOfAChainThatWasGivenUpAreSetAside`, `TestTheLongerChainOfAForkCanBeKept`. `TestTheShorterChainOfAForkCanBeKept` is expected to fail.
