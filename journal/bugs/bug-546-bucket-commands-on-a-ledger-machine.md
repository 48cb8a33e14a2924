# Bug 546: on a ledger node's own machine, the bucket's commands failed after a change of the table

**How it showed.** An independent model-run test of the operator's tools found it. They said that the table was not known.

**The cause.** They read the handovers from the validator's directory, and a ledger node keeps none on disk.

**The fix.** There they ask the running ledger node.

**The cost.** None.

`TestOnALedgerNodesOwnMachineTheBucketsCommandsKnowThePresentTable`.
