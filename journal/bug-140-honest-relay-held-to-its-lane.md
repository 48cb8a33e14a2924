# Bug 140: an honest relay stays held to its lane after a short partition

**Known issue.** If a relay is cut off while it has a large file that then settles through other relays, its late batches count as replays. For 30 s or more it then carries little more than its lane, so a desk that sends many transfers through that relay alone can wait 20 s. No answer is wrong. A desk that uses all relays was not held up.

**Found by.** A tester of the mempool.

**How it showed.** Of 20 relays, a small one and three others were cut off for 5 s. A file of 20,000 went to the small one, and a second later to the majority. From 2 s after the heal, another member sent 1,500 fresh rows a second through the small relay alone.
12,851 of its 55,500 rows were late, with 16.8 s at worst, against 2.7 s if the file was not sent again. The Go client's own failover is enough to cause it. With 28 relays, 700 rows a second were enough, and some relays never forgave the small one while its load lasted.

**Cause.** The lanes of [bug 74](bug-74-replays-collapse-the-chain.md)'s fix. The old batches make the relay wasteful everywhere, with the largest debt. Whatever it then sends beyond its lane is dropped unseen and counts as more waste, however fresh it is, so the debt feeds itself.
And it is warned for as long as the debt lasts, so it turns its members away, and can't send the fresh instructions that would pay the debt off.

**Fix.** None yet.

**Test.** `TestARelayWhoseOldBatchesArriveAfterAPartitionSoonCarriesFreshLoadAgain`
