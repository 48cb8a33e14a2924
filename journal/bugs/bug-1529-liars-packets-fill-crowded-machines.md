# Bug 1529: with 490 relays and a fifth of stake misbehaving, 192,000 rows are late

**Open.** Found by a model-run study of runs with 2,000 validators on 122 machines of two cores.

**How it shows.** At 3,000 rows a second, a machine went from 4,500 packets a second to 25,000 once equivocation began. Pairs of blocks took 7 to 26 s, and the worst row waited 59 s. Some were still late once all were honest.

**Cause.** Evidence closes no link, so nothing sheds an equivocator's packets. Slow heights then breed honest packets by the square of the relays: appeals, nods, second calls and nonces. Quorums wait for the slowest machines, and a pair outlasts the mempool's window. It is what [bug 1063](bug-1063-liars-make-rows-late-at-full-size.md) left.

**Fix, in part.** [Liars are shed](../shedding.md), [nods are asked for](../asking-for-nods.md), [appeals go to stand-ins](../stand-ins.md), [digests are gathered](../gathering-digests.md), and [the window spans a slow pair](../slow-votes.md). At full size that left a tenth of the late rows.

**What is left.** Machines still [fill up](../climbs.md#where-the-crowded-days-time-goes-now) when a large change, liars and old disks come together.

**Tests.** `TestARelayIsBannedOnceItsOwnVotesAreProvenToConflict` passes. Bug 1063's `TestRowsAreOnTimeOnBusyCoresWhileAFifthLiesAndFloods` is expected to fail, and shows late rows among 20 relays. What is left takes hundreds of relays, so it has no test of its own: the scenario `crowded-day` shows it at full size.

**Another cost.** If equivocators with 33% of stake are the only path between two halves of the rest, the chain now stalls until that cut heals, since they are kept out. Release 0.3 went on through them. [The last check](../release-0.4-faults.md) inferred that from its logs.
