# Bug 867: a node that returns in a hard night takes the run's steps again, in one block

**Found by** a model-run review, on four validators with four cores between them. 520,000 mixed trades fell due, and one validator came back 36 s later. Its ledger node was replaced for computing over 20 s without a block. It had caught up 43 s after its return, with right results. One that came back just after the decision took 9 s.

**Cause.** A checkpoint has a decision's input and the steps paid, and not its state. [one-run.md](../one-run.md#pausing) says why.

| Option | Against it |
|---|---|
| Store the search's state, or that between its passes | It would fix the search in the format, or save only two thirds |
| Take the steps while the ledger opens, or in the background | A node would pay for a night that is over |
| **Take them in jobs of their own, just before the next block** | Chosen |

**Fix.** The decision is [a seventh as long](../a-shorter-decision.md), and a checkpoint says which batches are done. `Resume` takes the rest of the paid steps in strides of a seventh of a second, and both catching up and the executor call it before a block. Between two strides the node answers its validator's ping, and may turn to a newer checkpoint.

**What remains.** The steps of the knot in hand are still taken again: up to 5 s for a mixed night of 500,000, and a minute for a gridlock that fills a member's spare room. An observer takes them in one job.

**Tests.** `TestALostDecisionIsTakenAgainInStrides`, `TestALongDecisionIsResumedInSeveralCalls`, and `TestTheFirstBlockAfterACheckpointDoesOnlyItsOwnShareOfADecision`, which now calls `Resume` as a node does. `TestTheExecutorResumesADecisionInJobsOfItsOwn` and `TestARelayThatRestartsAloneInANightResumesInJobsAndReplaysItsBlocks` show that nodes call it. None does for blocks that are fetched.
