# Bug 1791: the audit passes a relay that never catches up

Found by an independent model-run test of starts and returns.

**How it showed.** A restarted relay's ledger node could make no link, and was still far behind 74 s later. The report said "all caught up after ∞", and yet the bench and the audit passed. Release 0.3 failed the same record.

**Cause.** The fix of bug 1527 let a first vote satisfy `votes-again`. That had been the only check that needed the event `voting`, which a relay gives only once its ledger node is back.

**Fix.** A new check, `catches-up`, needs that event of each restarted validator that has voted, with the same wait and bound as `votes-again` had. So one of the two fails exactly when `votes-again` used to. What is late has not changed.

**Cost.** None, but a report has one more row.

**Tests.** `TestARelayThatVotesMustStillCatchUp`, and a case of `TestDoctoredRecordsBreakExactlyTheirPromises`. `TestARelayThatVotesWhileItsLedgerNodeIsBehindCountsAsVoting` had demanded that such a run pass. It now demands that `votes-again` is kept.
