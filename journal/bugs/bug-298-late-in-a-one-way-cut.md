# Bug 298: a few transfers are late as a one-way cut begins

**Known issue.** No answer is wrong.

**Found by.** The outside checker's `desks-forgotten`, at `3f2a022d`: 18 validators, six clients, and `refs_kept=2000`.

**How it showed.** During a burst of four times the rate, eight relays with 27% of stake could still hear the others, but were no longer heard. 50 waits were late, and the worst took 11.53 s. 48 were one member's.
Its refs rise, so this is not bug 286. The median pair of blocks took 0.6 s, so it is not bug 77: the time went before the rows reached a block.

**Cause.** [Such relays](../failover.md#relays-that-hear-but-arent-heard) acknowledge each other's batches, and so told desks that those were replicated. A client learnt better only from a block that left them out.

It is older than the client's new rules for overload. We played the first 14 s of those rows five times with each build, in turns:

| Build | Worst wait of an immediate transfer, s | Late rows |
|---|---|---|
| `13152dee` | 10.6, 8.6, 7.1, 9.2, 8.5 | 7, 0, 0, 0, 0 |
| `d2a52d7b` | 8.4, 10.4, 7.4, 9.3, 7.4 | 0, 1, 0, 1, 0 |

**Fix.** In part. Up to 25 relays all acknowledge a batch, and there it now counts as replicated only once its holders have a third of stake. Among more, only forwarders acknowledge, and nothing has changed.

| Simulated | Worst waits before, s | After |
|---|---|---|
| 8 of 18 relays unheard, cores 70% busy, ten seeds | 6.0 to 8.5 | 5.5 to 6.6 |
| 6 of 20, cores 55% busy, six seeds | 5.0 to 6.3 | 5.1 to 5.9 |
| The same on full cores, where no fault at all gives 7.9 to 10.2 | 10.6 to 14.0 | 11.8 to 14.7 |

[Seconding what is on its way](../seconders.md#seconding-what-is-on-its-way) did not help here. Three seeds of six had late rows with it, and five without, but the worst wait was 13.2 s against 12.5 s.

**Cost.** Desks hear a little later that a batch is replicated, and on full cores they send more copies.

**Test.** `TestRelaysThatOnlyEachOtherHearCallNothingReplicated`. On full cores such a cut still costs over 10 s: `TestRowsAreOnTimeOnBusyCoresAsAOneWayCutBegins` is expected to fail. Its cause may not be this one. `scripts/promises/play.py desks-forgotten DIR --seed 544995 --validators 18 --clients 6` plays it.

Nodes have become cheaper since, and the test's load no longer filled its cores: its worst wait was 8.7 s. So it now weighs a row as 31, not 18, and a row waits 11.2 s.
