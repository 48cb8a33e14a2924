# Bug 724: a change completes though its new relays lack links

**Found by** an independent model-run test of the fix of [bug 674](bug-674-new-relays-that-cannot-link.md).

**How it showed.** Four leaves replaced four relays, and could not reach each other. The change completed, and no transfer settled until the cut ended. That happened in three runs of three with both ports closed, and in two of two with only the ledger nodes' port closed.

**Cause.** The rule for Ready counted the new stake of relays that the change makes leaves. It also sees only the links between validators.

**Fix, in part.** Only the new table's relays count towards its ledger share. A relay only withholds a vote, which the model allows at any time.

**Open.** A closed port of the ledger nodes still goes unseen. Their report of isolation doesn't help, since it goes by the present table, whose relays they do reach. They would have to weigh their links by the proposed table, and report that. It was not built.

**Test.** `TestLinksToRelaysThatBecomeLeavesMakeNoChangeReady`. `TestAChangeWaitsUntilItsNewLedgerNodesReachEachOther` is expected to fail.
