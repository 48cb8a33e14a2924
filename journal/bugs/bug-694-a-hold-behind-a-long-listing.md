# Bug 694: a hold waits behind a long listing of the inbox

**Found by** our own notes on [bug 451](bug-451-queries-delay-a-hold.md).

**How it showed.** A hold that comes just after over 100,000 files takes over 10 s to reach the ledger.

**Cause.** The inbox is listed again only when all listed files are claimed, so the lookout never sees that hold.

**Tried.** The listing was extended and searched again each time that the lookout ended. These are seconds until the ledger had a hold that came 1.5 s after 150,000 instructions, on three cores that a devnet and other tests shared:

| The hold | As it is | With the attempt |
|---|---|---|
| Waits for nothing | 15 to 19, and once over 120 | 5 to 8 |
| Follows a modification of its trade, at the end of those files | 11 to 17 | 33 to 43 |

The searches slow the claiming, which the second hold must wait for. So we undid that. Two further runs without it took over 45 s. In both the shared disk was saturated, and the gateway was still claiming.

**Test.** `TestAHoldThatComesAfterALongListingDoesNotWaitUntilAllOfThatIsClaimed` is expected to fail.
