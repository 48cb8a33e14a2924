# Bug 1456: one lying relay made `status` call a settled trade open

**Found by** an independent model-run test of the clients and the desk's commands. A model-run review found the sibling.

**How it showed.** The ledger had forgotten a settled trade's ref. A relay with 5% of stake showed its old step, and `status` said `open`. In the sibling the liar said `pending`: `Used` then called the ref unused, and `Await` never turned to the history.

**Cause.** `statusTally` took a step once credible nodes had answered, whatever they had said. An inquiry decided the same by a count of nodes, with no stake and no floor.

**Fix.** [An answer counts only if the nodes that give it are credible](../open-now.md). If they disagree, the history decides. Inquiries use the same tally, and the count of nodes is gone.

**Cost.** A ref that one node calls pending, and that the others may have forgotten, is looked for in the history. That may need an archive.

**Test.** `TestALiarACutOrASlowClockLeavesEachReadTheSameOrMakesItFail`
