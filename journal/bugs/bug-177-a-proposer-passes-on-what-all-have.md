# Bug 177: a proposer that is behind with its checks sends everyone what they have

**Found by.** A developer, who counted what relays read in `siege`.

**How it showed.** With 14 real validators on 6 cores, once checks fell behind in a burst, each relay read 1.1 MB a second of batches that it had already. That was more than the desks' whole load, and all of it went on honest proposers' tabs.

**Cause.** A proposer passes on the batches that few relays have offered to its canvass, since the others lack them. But a canvass lists only checked batches, and a relay offers only checked ones.
So in a backlog, a batch that waited for its check everywhere was offered by its batcher alone, and passed for rare. Each proposer sent every relay a quarter of a block of those.

**Fix.** A proposer passes on only a batch that it lacked when it was offered. In two more runs, such copies came to 0.16 MB a second at most. We could not measure a change in the wait.

**Cost.** A truly rare batch that has reached the proposer, and waits there for its check, is left for the other relays to fetch.

**Today.** [Lanes](../lanes.md) have replaced this mempool's claims, tabs and quotas.

**Test.** `TestARelayThatWasBehindIsSentNothingTwiceAndBlamesNobody`.
