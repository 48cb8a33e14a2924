# Bug 653: links defeated priority

**Found by** an independent model-run test of the core, on real processes.

**How it showed.** A payment of top priority lapsed, since its cover went to a normal trade that was `after` that credit, or to a market claim. And a top trade that was `with` an earlier normal one lost its cash to a normal rival.

**Cause.** A trade was tried as soon as its link was met, past all queues. A group was queued with its carrier's own priority.

**Fix.** The first joins its queue, and is tried in its turn. A carrier has its group's highest priority.

At first a follower that doesn't wait was refused in its first retry, before another had brought its cash. Another such test showed that. It is now refused only after the drain.

A group that was queued in version 2 at first kept its carrier's priority. The clock now reviews the open trades once, within its budget, as that version ends.

**Cost.** Protocol version 3. Each step of a chain of links also goes through a queue.

**Test.** The ledger's scripts `links` and `upgrade`.
