# Bug 1527: the audit misses the votes of a relay whose ledger node is behind

Found by a model-run study of runs with 2,000 validators on 122 machines of two cores.

**How it showed.** The audit said that 13 restarted validators never voted again. Twelve had, by their `voted` events. The same study found the simulator too kind under attack: its links sent no nods, it put five of a liar's votes in one packet, and its nodes dialled peers that they had banned.

**Cause.** `changesOf`, in `internal/lab/audit`, went by the event `voting`. A relay gives that only once its ledger node is back. The simulator's gaps were parts that its model lacked.

**Fix.** The check `votes-again` also takes the first vote of the process that the restart began. Who counts as connected, and so what is late, is as it was. The simulator has those three parts.

**Cost.** A relay that votes, but whose ledger node never returns, no longer breaks `votes-again`. It breaks `catches-up` instead (bug 1791).

**Tests.** `TestARelayThatVotesWhileItsLedgerNodeIsBehindCountsAsVoting`, `TestALateReportOfAVoteFromBeforeARestartDoesNotCount`, `TestAPlayChargesForNods`, `TestInAPlayEachOfALiarsMessagesIsAPacket` and `TestASimulatedNodeCallsNoPeerThatItHasBanned`.
