# Bug 401: in a backlog, a restarted node matched what its peers did not

**Found by** an independent model-run test of the ledger's rules.

**How it showed.** A side that came in time stayed unmatched, except on restarted nodes. Two of four stalled the chain.

**Cause.** A search ahead of the clock took overdue sides out of an index that isn't saved, though the clock had yet to reach their time.

**Fix.** A search no longer changes the index. An instruction whose best match is overdue or revoked ends that side and looks again. Ahead of the clock, an overdue one has it await its turn. The index is made afresh after an upgrade.
We first put the passed keys back instead. That left [bug 537](bug-537-dead-sides-slowed-a-block.md).

**Cost.** Protocol version 3.

**Test.** The ledger's script `bug-401`.
