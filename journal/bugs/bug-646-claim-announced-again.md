# Bug 646: a replay announces a claim again

**Found by** independent model-run tests of the gateway and the desks.

**How it showed.** After `--replay-from`, a hold of an older market claim came as a new `sese.032`, in place of its status.

**Cause.** The first step that the gateway saw of a claim was taken for its raising.

**Fix.** A claim is raised as of its record time. A later step of one whose record time is before the replay is a status.

**Cost.** None.

**Test.** `TestAReplayAnnouncesOnlyTheClaimsThatWereRaisedInIt`.
