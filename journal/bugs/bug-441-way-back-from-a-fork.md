# Bug 441: the way back from a fork failed

**How it showed.** An independent model-run test of running and upgrading nodes found it. If the chain that was given up had a handover, the kept chain's ledger nodes exited at every start. If it was the longer, the network stalled for good.

**The cause.** A validator saves the other chain's handovers with the proof of the fork. It also takes that chain's higher seal as final, before the fork is proven.

**The fix.** With `forks_resolved_to`, a validator sets aside the handovers that its own final block contradicts. For the shorter chain, two ways failed in the simulator:

- Remove every signing record, let the ledger nodes say what is final, and override. The chain stayed at height 25, since the list of batches of the ratified block 26 was only in those records.
- Forget only the other chain's final block, and keep all votes. But in five runs of eight, all seven validators of the shorter chain had voted on the longer before they halted.

So they have to vote below heights at which they have voted, and `spec/checks/returning-too-soon.smt2` shows that no signing rule may allow that. It is therefore the operators' act, with every node stopped. `override-record --keep-chain-at HEIGHT` is the first way with two changes. It keeps the record's blocks. And it lets a validator vote only above the child of the agreed height, so nobody builds on an older block before a ledger node has shown what is final.

**The cost.** Validators sign some heights twice, as any quorum must that continues the shorter chain. Until it has passed the other, a malicious validator can stall it again with the other's seal. The other chain's handovers are removed by hand. In one run on starved cores, a ledger node of the shorter chain had reached the longer's height before it halted, so operators must check each. If all have, they need a backup or an observer's copy.

**Today.** `tidewater restart` has replaced those steps.

**Test.** `TestOnlyTheHandoversOfAChainThatWasGivenUpAreSetAside`, `TestEitherChainOfAForkCanBeKept`.
