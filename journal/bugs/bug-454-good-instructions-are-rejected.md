# Bug 454: good instructions are rejected

An independent model-run test of the gateway found it. While the archives were down, an admitted member was 'not a member', and an `AFTE` of a settled trade got `INVL`. So did an `AFTE` of a trade that was just settling.

**Cause.** 'Pruned' was taken for an answer. The link was judged before an earlier release had acted. The ledger remembered a settlement for 10 s from the trade's match, so an older trade was forgotten as it settled.

**Fix.** The instruction waits for an archive, and for earlier messages about the trade that it follows. In protocol version 3 the 10 s run from the settlement.

**Cost.** Such instructions are later, and the ledger keeps 16 bytes for each side that has settled in the last 10 s. An `AFTE` is still refused if its trade settles after it was sent, and it takes over 10 s more to arrive: the ledger doesn't keep how every ref has ended.

**Test.** The ledger's script `bug-454`, `TestWhatNeedsAnArchiveWaitsForOne`, `TestAnInstructionMayComeAfterATradeThatHasJustBeenReleased` and `TestAnInstructionMayComeAfterATradeThatSettlesWhileItIsOnItsWay`. `TestAMemberWhoseAdmissionIsPrunedIsNotTakenForItsOwnClient` expected a rejection, and now expects the wait, and then the right client.
