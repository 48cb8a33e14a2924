# Bug 140: an honest relay stays held to its lane after a short partition

**Found by.** A tester of the mempool.

**How it showed.** Of 20 relays, a small one and three others were cut off for 5 s. A file of 20,000 went to the small one, and a second later to the majority. From 2 s after the heal, another member sent 1,500 fresh rows a second through the small relay alone.
12,851 of its 55,500 rows were late, with 16.8 s at worst, against 2.7 s if the file was not sent again. The Go client's own failover is enough to cause it. With 28 relays, 700 rows a second were enough, and some relays never forgave the small one while its load lasted.

**Cause.** The lanes of [bug 74](bug-74-replays-collapse-the-chain.md)'s fix. The old batches make the relay wasteful everywhere, with the largest debt. Whatever it then sends beyond its lane is dropped unseen and counts as more waste, however fresh it is, so the debt feeds itself.
And it is warned for as long as the debt lasts, so it turns its members away, and can't send the fresh instructions that would pay the debt off.

**Fix.** A batch beyond the lane is [taken on trust](../../docs/specification/network.md#overload) if a sample finds it mostly fresh, alone or in a bundle, and then pays the debt off. A relay is warned only when it adds to its debt, so it is free 3 s after its last replay.
A liar can fool a sample, as with one new instruction many times over. So only a quarter of a block may be on trust at once, and what a check doesn't bear out is forgiven slowly.

| One run each, on real processes | Late before | Worst wait before | Late now | Worst wait now |
|---|---|---|---|---|
| 20 relays, 1,500 rows a second | 12,851 | 16.8 s | 0 | 5.1 s |
| 28 relays, 700 rows a second, for 60 s before and 35 s now | 17,347 | 19.9 s | 0 | 3.4 s |
| The Go client's own failover | 16,675 | 16.7 s | 0 | 2.6 s |
| 28 relays, and 29.6% of stake is killed at 20 s | 27,265 | 20.3 s | **284** | **10.4 s** |
| The same again, for 30 s | | | 0 | 4.5 s |

Bug 74's simulated case, with 24 relays, still has no late row, and 7.4 s at worst.

**A second cause.** In the model, a relay that was cut off alone with 8,000 transfers still kept another member waiting 15 s. It learned what had settled only from final batches that it held, and it had caught up without those.
So for 16 rounds it took its old batches for fresh. They filled its window, and it went on listing them, so that others fetched them again and added to its debt.
A relay that has missed a final batch now asks the ledger about a sample of each waiting batch, once in a round. That wait is now 2.1 s, or 3.1 s if the relay hears of the final blocks a second after the heal.
With 13 or 28 relays, partitions of 5 or 12 s, and messages lost or only held up, the worst was 4.1 s. The real case with 29.6% killed took 2.8 s, in one run.

**Cost.** A liar that fools the sample can have each relay check a quarter of a block more at once, and then a quarter more than its lane, in each of its two lanes. A bundle beyond the lane is now decoded, and its signature checked, before it is dropped.
An attacker that gets its copies in between the sample and the check can use up an honest relay's trust, which is then held to its lane as before. A relay that catches up looks up a sixteenth of its waiting instructions, once a second at most.

**Today.** [Lanes](../lanes.md) have replaced this mempool's claims, tabs and quotas.

**Test.** `TestARelayThatWasCutOffWithALargeFileSoonCarriesFreshLoadAgain`.
