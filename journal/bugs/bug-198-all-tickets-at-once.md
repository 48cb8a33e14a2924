# Bug 198: when the crowded wait ended, every winner of a ticket proposed at once

**Found by.** A review of the fix for [bug 77](bug-77-collapse-on-crowded-machines.md), which caused it.

**How it showed.** 30 equal validators shared two cores, which were 50 to 80% busy. With nine of them playing `equivocate`, rows waited up to 10.7 s, against 4.1 s before that fix.
It needed no attacker. When the ledger nodes of seven relays were cut off for 4 s in every 10, rows waited 11.5 s, against 5.4 s. A height had 14 to 19 candidates, and nearly every relay backed them all.

**Cause.** The winners' order, their extra timeout behind a lower ticket, and the favourite's time all counted from the opening of emergency mode. All three had run out before the crowded wait did.

**Fix.** On a crowded machine they count from when proposing resumes: when the wait runs out, its candidate is refused, or a validated block has had its timeout.
That alone was tried first, and gave 11.1 s with the cuts, since all the others came together one timeout after a lowest ticket that was cut off too. So rivals now [come a few at a time](../../docs/specification/protocol.md#crowded-machines), twice as many in each timeout. A height still pays the crowded wait once.

| Real processes on two cores, one run each | Worst wait | Late rows | Cores busy |
|---|---|---|---|
| `equivocate`, seed 3, which had given 10.2 s | 6.5 s | 0 | 54 to 89% |
| Seed 1, which had given 10.7 s | 9.8 s | 0 | 79 to 99% |
| Seed 4, which had given 10.5 s | 10.8 s | 123 | 88 to 100% |
| The cuts | 10.3 s | 15 | 60 to 100%, and over 95% for the late rows |

In the first and the last of these, which were logged, no height after the first had over four candidates. One whose first candidate could not be checked was closed after 2.9 to 3.6 s, even if its lowest ticket failed too, which took 5.4 to 5.7 s with the first try.

The host was much busier than when the bug was found, and took up to half of the cores' time. With the cores full throughout, the cuts gave 17.5, 23.9 and 24.2 s with this fix, 19.1 s without it, and 8.1 and 24.2 s before the crowded wait. So those runs decide nothing.
We then played builds with and without this fix side by side. On three cores each, about 93% busy, the cuts gave 9.9 s and no late row with it, and 12.7 s and 108 late rows without. On two full cores each, seed 4 gave 8.9 s with it and 8.3 s without.
On a quieter host, with the two cores 62 to 68% busy, a tester's four runs of the cuts gave 8.1, 7.3, 4.4 and 7.0 s, and `equivocate` gave 6.7 s.

| Bug 77's cases in the simulator, one seed each | Before | After |
|---|---|---|
| 48 equal stakes, at a slowness of 1.0 | 10.3 s, and 648 late | 8.2 s, and none late |
| At 1.05 | 14.1 s, and 5,761 late | 16.8 s, and 6,609 late |
| At 1.1 | 16.1 s, and 10,150 late | 18.8 s, and 10,186 late |
| A short `tail-stampede` on 86 validators, at 0.85 | 4.8 s | 4.8 s |
| At 0.9 | 7.5 s | 6.2 s |
| At 0.94 | 8,512 unanswered | 8,383 unanswered |
| At 1.0 | 5,514 unanswered | 3,054 unanswered |

**Cost.** On a crowded machine, faulty relays that hold the lowest two tickets delay the first honest one by two timeouts in place of one. With the lowest four, which 30% of stake has in under one height of a hundred, the height may end empty. Up to a slowdown of 8 nothing changes.
A candidate whose batches can't be fetched still costs the whole crowded wait, since a validator can't tell it from one that is slow to check.

**Test.** `TestTheWinnersOfTicketsKeepTheirOrderHoweverACrowdedPauseEnds`, `TestAfterTheCrowdedWaitTicketsAreBackedAFewAtATime`
