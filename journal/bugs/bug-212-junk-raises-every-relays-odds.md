# Bug 212: junk raises every relay's odds, and one round of submissions then overruns the window

**Ended by [lanes](../lanes.md):** there are no odds to raise, and quiet members go in the express lanes. The test is `TestAFloodThatBeginsEverywhereAtOnceDelaysNoQuietMember`. What follows is about the mempool of `96af0dd7`.

**It was a known issue.** If someone first sends all relays what they must refuse, members that then send every relay a large submission at once get many of them taken. Other members waited up to 13 s on a small network, and a large one may fare worse. No answer is wrong. The operators can suspend those members.

**Found by.** A tester of the fix for [bug 77](bug-77-collapse-on-crowded-machines.md), which caused it, on real processes.

**How it showed.** For 10 s a caller with no key sent each relay a megabyte of junk a few times a second. Then ten members offered each relay one submission of 1,024 trades. Of 33 relays, 14 to 22 took it, against 2 without the junk. A quiet member waited over 10 s in two runs of five, and 13.1 s at worst, on busy cores.

**Cause.** A relay doubles its odds of taking a large submission while it refuses some and the window stays empty. It refuses before it has checked a signature, and the odds are the relay's, not the sender's.

**Fix.** None. We built a cap on the doublings, and dropped it. A relay can't tell an honest backlog from the junk until it has taken some, so the odds that let the one in are the odds that overrun the window. Every cap that took much off the overrun kept an honest submission out for longer.
These are the pools of 64 relays, with the smallest window. Each is offered a large submission twice a second for 20 s, or else 10 s of junk and then one such submission.

| Doublings allowed | Until a relay would take the honest one: mean, and worst | Relays that take one after the junk |
|---|---|---|
| 10, as now | 2.0 s, 4.0 s | 64 |
| 3 | 2.1 s, 6.5 s | 37 |
| 2 | 2.5 s, 10.5 s | 23 |
| 1 | 4.2 s, over 20 s | 10 |
| 0 | 5.8 s, over 20 s | 2 |

With 24 relays, a cap of 2 let 13 take one, and cost half a second at worst. In the simulator, the backlog of a stall of 48 validators left 1,552 rows late with 10 doublings or 2, 2,030 with 1, and 7,176 with none. So a cap is cheap on a small network, but the odds that an honest desk needs grow with the relays, and so does the overrun that they allow.

In the case that showed the bug, on 4 cores, 27 and 23 of the 33 relays took the submission, and the quiet member waited 13.4 and 12.4 s. With a cap of 2, 19 and 12 did, and it waited 8.8 and 6.7 s. That gain needs an attacker, and its price would be paid without one.

We did not build these:

- Counting only the refusals of proved members, or keeping odds for each member. The attack needs members anyway, and they can sign what the ledger will reject.
- Lowering the odds when a winner turns out to be junk. Any stranger could then hold them down, and an honest backlog was refused for 26 s without them.

What should work is to take a large submission first, and let it wait at the relay for its turn to be batched, so that only real instructions raise the odds. But clients give up on a relay that has not replicated a submission in 0.7 to 2 s, so their failover would have to change too.

**Test.** `TestAFloodThatBeginsEverywhereAtOnceDelaysNoQuietMember`.
