# Bug 590: an archive that had skipped to a checkpoint gave its bucket none

**Found by** an independent model-run test of the operator's tools, in one run.

**How it showed.** Both archives of a sound bucket failed for minutes at "adding a checkpoint: piece ...: not in the store".

**Cause.** A checkpoint also lists the changes since earlier ones. A node that has skipped to it never fetches those, and the keeper demanded them.

**Fix.** The keeper leaves out such pieces if it lacks them. A new observer fetches only those that it needs.

**Cost.** A new observer of commit 13152dee can't start from such a checkpoint. It takes an older one, or checks the whole chain.

**Test.** `TestAnArchiveGivesItsBucketACheckpointOfWhichItHasFetchedOnlyWhatItNeeded`
