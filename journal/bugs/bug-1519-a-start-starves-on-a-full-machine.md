# Bug 1519: a start starves on a full machine, and a starved node gives up its checkpoint

Found by a model-run study of runs with 2,000 validators on 122 machines of two cores.

**How it showed.** A start of 0.1 s took up to 36 s, and 97 of 522 took over 5 s. One starved ledger node fetched a whole checkpoint of 29 MB, where 7 MB of changes would have done.

**Cause.** With a large genesis file, `startUpQuietly` ran at a niceness of 14. And `advanceSnapshotSync` took 6 s without a staged piece for its peers' fault, even if the node itself was the slow one.

**Fix.** A start has a niceness of 4. A relay is not stuck while it is listing, checking or staging pieces. A lie counts as no progress, so liars put off its giving up only for as long as their answers take to check.

**Cost.** If all of a machine's leaves start on empty disks, their neighbours lose 0.7 s more, once. [The measurements](../returns-on-full-machines.md#starts).

**Tests.** `TestAStartRunsAtNoLowerAPriorityThanBackgroundJobs` and `TestAStarvedRelayKeepsToTheCheckpointThatItIsFetching`.
