# Bug 298: a few transfers are late as a one-way cut begins

**Known issue.** No answer is wrong.

**Found by.** The outside checker's `desks-forgotten`, at `3f2a022d`: 18 validators, six clients, and `refs_kept=2000`.

**How it showed.** During a burst of four times the rate, eight relays with 27% of stake could still hear the others, but were no longer heard. 50 waits were late, and the worst took 11.53 s. 48 were one member's.
Its refs rise, so this is not bug 286. The median pair of blocks took 0.6 s, so it is not bug 77: the time went before the rows reached a block.

**Cause.** Not traced. [Such relays](../failover.md#relays-that-hear-but-arent-heard) look healthy, and we guess that a client tries several of them in turn.

It is older than the client's new rules for overload. We played the first 14 s of those rows five times with each build, in turns:

| Build | Worst wait of an immediate transfer, s | Late rows |
|---|---|---|
| `13152dee` | 10.6, 8.6, 7.1, 9.2, 8.5 | 7, 0, 0, 0, 0 |
| `d2a52d7b` | 8.4, 10.4, 7.4, 9.3, 7.4 | 0, 1, 0, 1, 0 |

**Test.** In the simulator such a cut costs up to 7.2 s on idle cores, and 15 s on busy ones: `TestRowsAreOnTimeOnBusyCoresAsAOneWayCutBegins` is expected to fail. Its cause may not be this one. `scripts/promises/play.py desks-forgotten DIR --seed 544995 --validators 18 --clients 6` plays it.
