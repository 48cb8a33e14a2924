# Bug 1962: a claim that settled as it was raised was never announced

**Found by** an independent model-run test of the core. Release 0.3 has it too.

**How it showed.** A repo's bond was repaid, and its principal rounded down to nothing. The gateway confirmed the closing amount under a claim's ref, and no message said which repo that was for.

**Cause.** Only a claim that had a step was announced. The fix of bug 1439 had added locks alone.

**Fix.** Every claim's first outcome announces it. An independent model-run test of that found two more faults: a lock's principal was now described as a repo's, if the member had one in that bond, and after a replay it was taken to have been announced already. A lock's claim is now known by its own terms in both places.

**Test.** `TestAClaimThatSettlesAsItIsRaisedIsAnnounced` and `TestALocksPrincipalIsAnnouncedAsSuchBesideARepoAndAfterAReplay`.
