# Bug 1527: the audit misses the votes of a relay whose ledger node is behind

**Open.** Found by a model-run study of runs with 2,000 validators on 122 machines of two cores.

**How it shows.** The audit said that 13 restarted validators never voted again. Twelve had, by their `voted` events. The same study found the simulator too kind under attack: its links send no nods, it puts five of a liar's votes in one packet, and its nodes dial peers that they have banned.

**Cause.** `changesOf`, in `internal/lab/audit`, goes by the event `voting`. A relay gives that only once its ledger node is back.

**Test.** `TestARelayThatVotesWhileItsLedgerNodeIsBehindCountsAsVoting` is expected to fail. The simulator's three gaps have no test: they are parts that its model lacks.
