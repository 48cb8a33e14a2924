# Bug 1063: rows are late while a fifth of stake lies and floods

**Open, with one cause mended.** In the scenario `breach` on [the standard deployment](../roomy-deployment.md#the-standard-deployment-after-the-changes), rows waited up to 14.8 s while 10% of stake equivocated and 10% lied and flooded, at 10,000 a second. That was before the change below.

**Cause.** In that run's records the median machine went from 35% busy to over 90%, and from 4,200 packets a second to 22,000. Pairs took 3.6, 7.8 and 4.3 s, with every step slow. We had suspected censoring batchers, and bug 1261. It was neither: 390 equivocating leaves each called all 198 relays, and sent each five or six votes for every block. A relay serves about 30 of them, but shook hands with all. In the simulator at that size, connecting took 28% of the nodes' time, and no block became final for the last 10 s of the attack.

**Mended.** A leaf that is not entitled to a relay waits in line for its handshake, and two a second get one. Each holds one place, and an entitled leaf never waits. In the simulator, a black start in two waves and a lost region, of 300 validators with 80 relays, had the same waits as before. The transport learns who is entitled from `Directory.IsGuest`.

These are real processes on 32 cores, three runs of each in turn: 520 validators with 120 relays, of which 147 lie, at 1,000 rows a second.

| | Before | With the line |
|---|---|---|
| Worst wait during the attack | 6.68, 5.39, 6.03 s | 3.76, 3.59, 4.45 s |
| Its p99 | 5.23, 4.05, 5.57 s | 3.39, 3.39, 4.13 s |
| TCP segments a second, from about 27,000 | 165,000 to 179,000 | 115,000 to 117,000 |
| Cores, from about 10 | 23.0 to 25.7 | 20.3 to 20.4 |
| Worst wait as 30% then drops and returns | 3.41, 3.71, 3.11 s | 3.15, 3.62, 4.63 s |

The lab's attacker dials as an honest node does, so waiting slows it too. One that hangs up and calls again would still cost packets, though no handshake.

**What failed.** A relay bans a leaf that keeps voting where it is not served, but only after 36 votes, and never while the height is overdue. [Banning after 8, overdue or not](../tried/ban-after-eight-votes.patch), traded votes for calls. With 400 validators and 40 relays, segments rose from 87,000 to 91,000 a second, and the worst waits were 4.0 to 4.8 s against 3.2 to 4.2.

**What is left.** In one run of the simulator at full size, the line cut the faulty leaves' packets to honest relays from about 50,000 a second to 4,000 to 13,000, and the machines were 84 to 89% busy in place of 96 to 100%. **But still no block became final from 15 s until we stopped it at 20 s.** Its costs (`--slowness 1.5 --cost Tunnel=320us`) are harsher than the real machines', on which blocks kept coming even before. Honest relays then sent each other 50,000 bundles of votes a second, against 2,000 at rest. We take those for appeals to the 30 anchors, and would look there next. Equivocating relays send each vote to every relay, and equivocating leaves to all 16 of theirs. A slow height brings tickets' candidates, each of which the liars vote for too. The liars' own work is on the same machines.

**Tests.** `TestACrowdOfLeavesThatVoteEverywhereGetsFewHandshakes` and `TestGuestsHandshakesAreRationedWithOrWithoutAPass`. `TestRowsAreOnTimeOnBusyCoresWhileAFifthLiesAndFloods` is expected to fail. It puts 120 validators on four simulated cores, where no row is late without the liars, and one waits 14.8 s with them. Its cause may not be the one at full size.
