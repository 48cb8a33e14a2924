# Bug 1967: after a restart, an ousted operator could hand in its old appointment again

**Found by** an independent model-run test of the operators' tools. Release 0.3 has it too.

**How it showed.** After a backup, a member was made an operator and then ousted. The network was restarted from that backup. The member sent the first list again, with no key, and took the network over. An undone upgrade could be replayed in the same way.

**Cause.** A restart goes back to its base's operators and parameters, and so to their serials. The fix of bug 1595 barred only stakes, relays and builds.

**Fix.** From protocol version 5, the ledger refuses a new list or upgrade whose serial, which is a time, is before that of a restart on the operators' word alone. That needs no handover of the lost chain, and also ends drafts whose voids or retractions were lost.

To carry the last list's serial would drop a list that was waiting at the base, which was bug 1566. So such a list is still made, and its operators count like those of the base. To bar every older amendment would refuse a build's approval that was signed during the halt.

**Cost.** A list or an upgrade that is still wanted must be drafted anew. A relay lets the old one in, so it ends as `amendment refused`. **Versions up to 4 keep the bug.**

**Test.** `TestNoListOfOperatorsOrUpgradeIsReplayedAfterARestart`
