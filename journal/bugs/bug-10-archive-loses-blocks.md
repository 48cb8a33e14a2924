# Bug 10: an archive lost blocks that its peers had

**Found by.** The review of storage.

**How it showed.** The only archive came back after 990 of the 1,000 heights that relays keep, and never got heights 17 to 66. Another never asked for the blocks below some that nobody had. In the simulator's seed 91000708 an archive lost 79 blocks so, and then called them "corrupt data on disk".

**Cause.** It repaired from the newest block down, while the others prune from the oldest up, and nothing made them wait. After a failure it skipped ever more heights, the same ones in every pass, and never went back. A height that it had skipped gave the error of a damaged one.

**Fix.** It repairs from the oldest block up. After a skip that ends in a success it goes back over the heights that it passed. Each pass also starts afresh where peers say that their blocks begin, and at a random height.
The order alone doesn't help if peers prune faster than the archive fetches, as in that seed. So an archive tells its peers the lowest height that it needs, and they put off pruning it. A snapshot sync ends the pass that is under way, so that the new gap doesn't wait for it.
The first fix missed that a pass over an old history can take months. Signatures of newer blocks waited behind it until the relays had pruned them, and the first pass after a start was planned before any peer had said what it holds. Now all that relays have goes first, the first pass waits 3 s, and blocks that were just replayed go ahead of the pass that is under way.
A block that the node never had is `ErrMissing`, and the API answers `unavailable` for any gap, where it said `internal`.

**Cost.** A relay's history can grow to twice `keep_blocks`, or by 1,024 heights if that is more, and any relay can cause that by claiming to be an archive. The request for holdings uses two fields that were empty. An archive that is away for longer than the relays keep blocks still needs another archive.

The first fix made a pass that fails twice as long, and retired archives were asked only after a whole pass. They are now asked at the first failure: `TestAnArchiveAsksFurtherPeersAsSoonAsItGivesUpOnABlock`.

**Test.** `TestAnArchiveFetchesBlocksBeforeTheOthersPruneThem`, `TestEveryBlockThatAPeerHasIsFetched`, `TestOnePassFetchesTheBlocksThatItPassedOver`, `TestSignaturesThatRelaysWillPruneDoNotWaitForTheOldHistory`, `TestRelaysSpareWhatAnArchiveIsFetchingAndOnlyThat`, `TestAnArchivesWordPutsOffPruningOnlySoFar`
