# Bug 719: an observer that is cut off together with a relay gives old positions

**Found by** an independent model-run test of the fix of bug 698.

**How it showed.** 45 s after a transfer was confirmed, `positions` had the old holding and `export` no row, with status 0.

**Cause.** Any relay's word counts as a sign of a true stall, even that of one which is cut off too.

**Fix.** [A read is fresh, or it fails](../fresh-reads.md), in the clients and the nodes alike. The observer's rule about silence and the warning are gone.

**The first fix, in part.** `positions`, `trades`, `export`, `user list` and a `statement` without an end first wait for a block of the present, as `status` does since [bug 569](bug-569-stale-answers-on-waking.md). If none comes, they answer with a warning that gives the newest block's age. They don't fail, since a desk can't tell a cut from a stall, in which reads must work.

**Cost.** They wait for a block that is under way. In a stall, or if the desk's clock is fast, they wait up to 5 s, or half of a shorter `--timeout`.

**What that left.** The observer itself was as after [bug 698](bug-698-a-cut-off-observer-spoke-of-the-present.md). So the API, the clients, the gateway and other commands give no warning, nor does an `export --follow` that is cut off later. We considered counting a relay's word only if it reports over a third of stake as present, and didn't build it: it would end reads in a true stall with less than that.

**Test.** `TestEveryReadIsFreshOrFails`, `TestAReadOfAnOldLedgerFails`, `TestReadsOfAnOldLedgerFailUnlessTheyMayBeStale`, `TestAQueryIsAnsweredOnlyAsOfAFreshBlock`
