# Bug 1185: rows were late while every batcher censored

**Found by** a model-run review of [the 32 batchers](../fewer-batches.md), before their release. Among 107 equal stakes they hold 29.9%, and everyone can work out who they are. With all of them censoring, real processes broke `under-attack`: 67 of 5,792 cases, and 12.3 s at worst.

**Cause.** The client's pool was safe as a draw by stake. But batchers were given four-fifths of it, so some desks had no honest relay at all. Those that had one could lose it: a relay is replaced once a block has missed what it held, and the next in line was a batcher again. And the four copies after a miss often all went to liars.

**Fix.** Up to a quarter of the pool is kept for relays that are no batchers, also after each replacement. Half of the copies after a miss prefer those. Nothing changes with up to 32 relays, nor in where first copies go.

| Simulated, 24 desks, seeds 1, 2, 3 and 5 | Seeds with late rows | Worst wait |
|---|---|---|
| Before | 3 | 12.8 s |
| Only the copies (seeds 1 to 4) | 2 | 12.7 s |
| And the places, but only at the start | 3 | 15.4 s |
| **Both, and after each replacement** | 0 | 8.4 s |

The third row was worse because the oldest link is replaced first, and those were now the honest ones. On seeds 6 to 11 the worst was 10.7 s before, and 7.6 s after. As many censors that were drawn by stake gave 5.7 and 7.6 s before.

**What is left.** One more run of real processes, on a crowded machine, still broke `under-attack` in 1 of 6,196 cases, at 10.7 s. [The known issues](../../docs/known-issues.md) list such waits under censorship. The median stays near 4 s, since first copies keep going to batchers and lose a block. Nothing was run at full size.

**Tests.** `TestRowsAreInTimeWhileEveryBatcherCensors`, `TestAQuarterOfThePoolStaysOutsideTheBatchersOfAFlatTable` and `TestHalfOfTheCopiesAfterAMissGoToRelaysThatAreNoBatchers`.
