# Bug 941: an archive that had missed a restart deleted the kept chain's newest blocks from a shared bucket

**How it showed.** A model-run review. An archive of the given-up chain started before any peer had told it of the restart. It deleted the kept chain's recent blocks, since its own volumes had had those heights. By the code, it could also have taken a volume of the kept chain for damaged, if that began at another height than its own, and overwritten it.

**The cause.** Only a node that knows the restart can tell the two chains apart.

**The fix.** The bucket has the handovers. So at its start and each minute, a keeper lists them, and stops all its duties if they prove a restart that it lacks. It goes on adding recent blocks, since two chains never share those names.

**What remains.** Release 0.2 doesn't look. It removes no recent blocks either.

`TestAnArchiveThatHasMissedARestartLeavesTheBucketAlone`.
