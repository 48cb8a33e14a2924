# Bug 867: a node that returns in a hard night takes the run's steps again, in one block

**Known issue.** Found by a model-run review, on four validators with four cores between them. 520,000 mixed trades fell due, and one validator came back 36 s later. Its ledger node was replaced for computing over 20 s without a block. It had caught up 43 s after its return, with right results. One that came back just after the decision took 9 s.

**Cause.** A checkpoint has a decision's input and the steps paid, and not its state. [one-run.md](../one-run.md#pausing) says why.

**Not mended.** To report those steps as headway would spare the replacement, but not the work. To take them while the ledger opens would also make a node pay for a night that is over. The cure is a shorter decision, such as one for each set of trades that share no position with the rest.

**Test.** `TestTheFirstBlockAfterACheckpointDoesOnlyItsOwnShareOfADecision`.
