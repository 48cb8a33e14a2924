# Bug 724: a change completes though its new relays lack links

**Found by** an independent model-run test of the fix of [bug 674](bug-674-new-relays-that-cannot-link.md).

**How it showed.** Four leaves replaced four relays, and could not reach each other. The change completed, and no transfer settled until the cut ended. That happened in three runs of three with both ports closed, and in two of two with only the ledger nodes' port closed.

**Cause.** The rule for Ready counted the new stake of relays that the change makes leaves. It also sees only the links between validators.

**First fix.** Only the new table's relays count towards its ledger share. A relay only withholds a vote, which the model allows at any time.

A closed port of the ledger nodes still went unseen. Their report of isolation doesn't help, since it goes by the present table, whose relays they do reach.

**Second fix.** While a change is proposed, a ledger node tells its validator whom it has links to, and Ready counts only those. A certificate by the new table's ledger nodes would be no cure: joint blocks already need one, and they get it while the old relays still serve.

The report is a new kind on the link, at which a validator of release 0.2 would end the link. So a ledger node on another machine sends it only if the handshake shows a newer build. Beside an older ledger node, a validator goes by its own links, as before.

**Test.** `TestLinksToRelaysThatBecomeLeavesMakeNoChangeReady`. `TestAChangeWaitsUntilItsNewLedgerNodesReachEachOther`, which now also opens the ports and stops the old relays. `TestAValidatorOfAnOlderBuildIsSentNoReportThatItCannotRead`.
