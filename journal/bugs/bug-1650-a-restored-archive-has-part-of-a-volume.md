# Bug 1650: a restored archive could not serve the blocks of its last volume

**Found by** the property of bug 1486.

**How it showed.** After a restore, heights 1 to 5 were "missing from this node's history", though a volume had 1 to 6.

**Cause.** A run had heights 6 to 13, and the restore stored all of them. An archive leaves a volume to the bucket only if its disk has nothing of it, so it waited for peers to give it the rest.

**Fix.** A restore stores no block of a run that a sound volume has, unless it must execute it.

**Cost.** None.

**Tests.** `TestARestoreReachesTheReportedHeightWithItsSignatures`, in three of its six seeds.
