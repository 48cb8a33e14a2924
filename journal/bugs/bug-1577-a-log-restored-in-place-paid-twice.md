# Bug 1577: a log that was restored in place paid twice

**Found by** an independent model-run test of the agent's log.

**How it showed.** After a restart of the network and `cp -a backup/. agent/`, a seller got USD 300 for two trades of 100, and other paid bonds went back. A restored outbox could send a message again in the same way.

**Cause.** A copy was known by the file's identity, and `cp` writes into the file that is there.

**Fix.** The log's length is in the name of an empty file, a tally, which is renamed after each sync. A restore brings the old name back as another file, or leaves the log shorter than the name says. The outbox has a tally of its own. It costs a rename and a directory's sync for each shared sync of the log, and two of each for a message.

Outside evidence would be better, and there is none. The restart has given up the start, and doesn't say how far the lost chain went. The payment is in books for which the agent no longer has a key. The file's time of change was passed over, since it needs a clock and changes with each `chown`. A snapshot of the volume is [bug 1711](bug-1711-a-snapshot-and-a-restart-pay-twice.md).

**Test.** `TestALogThatIsRestoredInPlaceCountsAsLost`, `TestAnOutboxThatIsRestoredInPlaceSendsNothingAgain` and `TestEachDealIsPaidOnceAndItsBondsFollowTheMoney`.
