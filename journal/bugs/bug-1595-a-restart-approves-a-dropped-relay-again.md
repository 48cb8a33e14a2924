# Bug 1595: a restart from a backup approves a dropped relay again

**Open.** It is mended for a `set-relays`, unless that waited behind a list of operators.

**How it showed.** An independent model-run test of the fixes to restarts took a backup while a `set-relays` waited. That took effect, and a later one withdrew a validator's approval. After a restart from the backup the first was made again, and the validator read new transfers.

**The cause.** There are two. The relays had changed and changed back, so the draft carried no handovers, and with them no serial. And since the fix of [bug 1566](bug-1566-a-restart-drops-a-waiting-set-operators.md) the serial is carried only up to the first list of operators, so all that waited behind that is made again, stakes too.

**The fix.** A draft carries the later handovers if any of them sets the relays. Release 0.3 can't read such a restart, as with any that carries handovers.

**What remains.** The first cause, for stakes. A later model-run test took a backup while a `set-stake` waited for a retired validator, which was then retired again. After the restart it was a relay, and had a new transfer. `trustsOthers` compares only the two ends, and looks into the handovers only for relays. To do the same for a stake of 0 is the likely fix, and was not tried. This case has no test of its own yet.

And the second cause. One serial can't admit the list of operators and refuse what follows it. Undoing the fix of bug 1566 would let a removed operator rule again, which is worse. The relays need a serial of their own in the table, as builds have, or the ledger must drop what the carried handovers have made. Either changes a format or outcomes, and neither was tried. Until then, run `governance` after such a restart, and set the relays and stakes again.

`TestARestartDoesNotApproveADroppedRelayAgain`. `TestARestartDoesNotApproveADroppedRelayAgainBehindAListOfOperators` is expected to fail.
