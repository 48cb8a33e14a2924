# Bug 1529: with 490 relays and a fifth of stake misbehaving, 192,000 rows are late

**Open.** Found by a model-run study of runs with 2,000 validators on 122 machines of two cores.

**How it shows.** At 3,000 rows a second, a machine went from 4,500 packets a second to 25,000 once equivocation began. Pairs of blocks took 7 to 26 s, and the worst row waited 59 s. Some were still late once all were honest.

**Cause.** Evidence closes no link, so nothing sheds an equivocator's packets. Slow heights then breed honest packets by the square of the relays: appeals, nods, second calls and nonces. Quorums wait for the slowest machines, and a pair outlasts the mempool's window. It is what [bug 1063](bug-1063-liars-make-rows-late-at-full-size.md) left.

**Tried,** in the simulator, where the worst wait was over 18 s. Bans alone gained nothing. With appeals to a few relays and no nods too, it was 9.1 and 14.0 s. None was taken.

**Tests.** `TestARelayIsBannedOnceItsOwnVotesAreProvenToConflict` is expected to fail, and shows the first cause. Bug 1063's `TestRowsAreOnTimeOnBusyCoresWhileAFifthLiesAndFloods` shows late rows among 20 relays. The honest packets take hundreds of relays and minutes to show, so they have no test.
