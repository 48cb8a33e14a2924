# Bug 280: a new relay could restart at height 0 on a sound disk

**Found by.** The simulator, once, with `--changes`. That build is gone, so we traced it by reading, and reproduced the message in the replica's own tests.

**How it showed.** "Starts at height 0 on a sound disk, and had announced height 77." The relay then caught up from its peers. No answer was wrong.

**Cause.** A new relay fetches only the changes since the opening positions, so none of its checkpoints is whole until the mender has fetched the sweeps. The store spared the newest whole checkpoint and all after it, but with no whole one it spared none. Once a busy table had dropped its first changes, nothing led from the opening positions to the checkpoints that were left, and the blocks had been skipped.

**A second cause** gave the same message after that was mended, in seed 902033. A start takes every piece that a checkpoint lists for synced. But the mender's pieces were synced only with the next checkpoint. If the process restarted in between they never were, the older checkpoints went, and a power cut a minute later tore them.

**Fix.** While no checkpoint is whole, all are kept. A piece that is listed already is written whole and synced, one in each job. A torn piece of an earlier fetch is removed before a checkpoint can list it. Counting only synced pieces towards a whole checkpoint was our first try, and a restart defeats it.

**Test.** `TestANewNodeThatFetchedOnlyTheChangesRestartsWhereItStoppedLongAfter`, `TestEveryCheckpointStaysWhileNoneIsWhole`, `TestAMendedPieceSurvivesARestartAndThenAPowerCut`, `TestATornLeftoverDoesNotMakeACheckpointWhole`
