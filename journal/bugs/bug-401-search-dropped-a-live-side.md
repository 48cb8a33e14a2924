# Bug 401: in a backlog, a restarted node matched what its peers did not

**Found by** an independent model-run test of the ledger's rules.

**How it showed.** A side that came in time stayed unmatched, except on restarted nodes. Two of four stalled the chain.

**Cause.** A search ahead of the clock took overdue sides out of an index that isn't saved, though the clock had yet to reach their time.

**Fix.** Those keys are set aside, and put back before the clock searches for their terms. That covers keys that were passed before an upgrade too. Never taking them out would have each search pay for all of them.

**Cost.** Protocol version 3. In a backlog a block may pass them again, if an instruction with those terms has had its turn since.

**Test.** The ledger's script `bug-401`.
