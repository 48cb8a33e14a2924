# Bug 442: after a fork, `export --since` omitted settlements

**How it showed.** An independent model-run test of running and upgrading nodes found it. A gateway and an export that had followed the other chain skipped a settlement of the kept one. An archive was `healthy` on the other chain's bucket. A desk took every relay for a liar.

**The cause.** Each went on by a number or a height, which both chains have.

**The fix.** The gateway keeps the root of its member's history, and stops at a page that doesn't continue it. An archive is not whole until one of its own blocks has followed the volumes that it took over. A desk's error names its file of handovers.

A movement's id is only a number. At first nodes told desks their `forks_resolved_to`, and `export` then refused every id. An independent model-run test got a stale id past a node that lacked the setting. Exports now go by the root of the member's history, which each block's hash covers:

- A cursor, which `--cursors` prints, is the id with that root. It needs nothing else.
- For plain ids, each export leaves its last cursor in the desk's cache, before it prints. An id is refused if any bookmark is not on the chain. At first those before it were left out, which a test with two machines got past. If no node answers for such an earlier one in 5 s, the export warns and goes on.
- An export that follows stops at a page that doesn't continue the last.

A plain id on a machine with no bookmark is the same input on both chains, so only the node's word can stop it. That check stays, and `TestAPlainIDOfAnotherForkIsRefusedWithoutABookmark` is expected to fail. We considered putting the hash in the id itself. But old and new programs would then give one movement two ids, and a database would book it twice after an ordinary upgrade.

Since then it asks every connected node, and credible ones if it can, and one that knows of a fork stops it: `TestOneNodeThatKnowsOfAForkStopsAPlainID`. Where it goes on from a plain id, it warns: `TestAnExportSaysSoUnlessItKnowsTheChainOfItsStart`.

No more can be known. Take two desks with the same key, cache and nodes. One has its last id from the kept chain, and the other the same id from the other chain. No block of the kept chain records the other, so the two exports read the same bytes, and whatever serves the first misleads the second. That leaves refusing both. Refusing only without a bookmark would stop every desk that has just upgraded, or exports from fresh containers, as the outside checker's forgetful member does, on networks that never forked. And it would still pass an id that was brought to a machine with a bookmark of the kept chain. So we didn't.

A gateway that stopped in the middle of a page at first had no root to compare. It now saves the root at the page's end, with that place, and asks for it again before it goes on: `TestAGatewayThatWasStoppedWithinAPageGoesOnOnlyWithTheSameHistory`.

**The cost.** One more page is read after such a stop. An export from an id before its bookmark reads one more too. After a fork, exports need cursors for good. Before one, a plain id costs a call to each connected node, and a line of warning.

`TestAGatewayDoesNotGoOnWithTheHistoryOfAnotherFork`, `TestAnArchiveOnTheBucketOfAnotherForkIsNeverWhole`, `TestAnExportDoesNotGoOnFromAMovementOfAnotherFork`, `TestEachWayOfNoticingAForkIsEnough`, `TestAnExportThatFollowsStopsIfItsNodeComesBackOnAnotherFork`, `TestANewObserverTellsItsDesksOfAForkThatRelaysHaveResolved`.
