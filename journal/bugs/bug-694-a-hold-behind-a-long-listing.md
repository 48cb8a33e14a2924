# Bug 694: a hold waits behind a long listing of the inbox

**Found by** our own notes on [bug 451](bug-451-queries-delay-a-hold.md).

**How it showed.** A hold that comes just after over 100,000 files takes over 10 s to reach the ledger.

**Cause.** The inbox was listed again only when all listed files were claimed, so the lookout never saw that hold.

**Fix, for a hold that waits for nothing.** While a long listing is claimed, the inbox is listed again every few turns. The lookout reads only the files that are new, and keeps what it knows of the others. It has the stops among them claimed first, and leaves the rest for the next listing.

These are seconds until the ledger had a hold that came 1.5 s after 150,000 instructions, on three cores that four validators shared:

| The hold | Before | Listed twice, every two or three turns | Listed every five, and twice only if something is new |
|---|---|---|---|
| Waits for nothing | 8.9, 8.1 | 2.2, 3.0 | 4.6, 3.8 |
| Follows a modification of its trade, at the end of those files | 12.0, 10.4 | 15.3, 15.0 | 11.3, 10.0 |

We kept the last. An earlier attempt searched the whole listing again each time, and made the second hold take 33 to 43 s.

**Open.** That second hold still waits until all files before it are claimed. To claim its trade's earlier messages with it would let a release or a modification pass messages about linked trades, which the lookout does not read in full. And any hold waits until each file before it has been read once. `TestAHoldThatFollowsARequestAboutItsTradeDoesNotWaitUntilALongListingIsClaimed` is expected to fail.

**Tests.** `TestAHoldThatComesAfterALongListingDoesNotWaitUntilAllOfThatIsClaimed` and `TestAHoldThatComesAfterALongListingPassesNothingAboutItsTrade`.
