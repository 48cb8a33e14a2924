# Bug 943: a new node took the abandoned chain of a fork that release 0.2 had resolved

**How it showed.** A model-run review forked a network of release 0.2, resolved that by its manual, and upgraded. A validator with an empty disk and the setting then met an old copy of a node of the abandoned chain. It took that chain, and halted for the fork once it met the others.

**The cause.** The guard of [bug 619](bug-619-rival-handover-learnt-again.md) had been removed with the procedure. But no restart names that chain, so nothing took its place.

**The fix.** The guard is back, as released, in `forks_version3.go`. It does nothing on a node without the setting.

`TestANodeShunsThoseThatMayBeOnAGivenUpChainUntilItIsPastItsEnd`.
