# Bug 1519: a start starves on a full machine, and a starved node gives up its checkpoint

**Open.** Found by a model-run study of runs with 2,000 validators on 122 machines of two cores.

**How it shows.** A start of 0.1 s took up to 36 s, and 97 of 522 took over 5 s. One starved ledger node fetched a whole checkpoint of 29 MB, where 7 MB of changes would have done.

**Cause.** With a large genesis file, `startUpQuietly` runs at a niceness of 14. And `advanceSnapshotSync` takes 6 s without a staged piece for its peers' fault, even if the node itself is the slow one.

**Tried.** At a niceness of 4, a start took 1.5 s in place of 11.5. What that costs its neighbours was not measured, so it was not taken.

**Tests.** `TestAStartRunsAtNoLowerAPriorityThanBackgroundJobs` and `TestAStarvedRelayKeepsToTheCheckpointThatItIsFetching` are expected to fail.
