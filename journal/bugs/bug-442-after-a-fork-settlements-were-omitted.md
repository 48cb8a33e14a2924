# Bug 442: after a fork, `export --since` omitted settlements

**How it showed.** An independent model-run test of running and upgrading nodes found it. A gateway and an export that had followed the other chain skipped a settlement of the kept one. An archive was `healthy` on the other chain's bucket. A desk took every relay for a liar.

**The cause.** Each went on by a number or a height, which both chains have.

**What failed.** For exports we patched it three times, and each time an independent model-run test got a stale id past the patch.

| Patch | How it failed |
|---|---|
| Nodes told desks their `forks_resolved_to`, and `export` then refused every id | A node lacked the setting. After a restore from backups none has it |
| Each export left a bookmark in the desk's cache | A fresh container has none, and an id could come from another machine |
| Ask every connected node, and warn of every plain id | The status was still 0, and a settlement was missing |

No patch could work. Two desks may hold the same id, one from each chain, and their exports read the same bytes. Putting the hash into the id itself would give one movement two ids across an upgrade, and a database would book it twice.

**The fix.** `export` always prints a cursor, which is the id with the root of the member's history, and `--since` takes only a cursor or a date. The bookmarks, the question to the nodes and the warnings are gone, about 230 lines. An export that follows stops at a page that doesn't continue the last. It also used to wait in silence if its cursor lay beyond the kept chain's history, and now fails at the first block dated after its start.

The gateway keeps the root of its member's history, and stops at a page that doesn't continue it. If it was stopped within a page, it asks again for that page's end. An archive is not whole until one of its own blocks has followed the volumes that it took over.

**The cost.** A desk that stored only ids exports once from a date. A CSV export has one more column, at its end.

`TestAnExportDoesNotGoOnFromAMovementThatWasGivenUp`, `TestOnlyAWholeCursorIsRead`, `TestAnExportThatFollowsStopsIfItsNodeComesBackOnAnotherFork`, `TestAGatewayDoesNotGoOnWithTheHistoryOfAnotherFork`, `TestAGatewayThatWasStoppedWithinAPageGoesOnOnlyWithTheSameHistory`, `TestAnArchiveOnTheBucketOfAnotherForkIsNeverWhole`.
