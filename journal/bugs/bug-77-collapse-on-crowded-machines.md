# Bug 77: mass returns on crowded machines, and too little bandwidth

**Known issue.** On machines that only just carry their ledger nodes, transfers can wait over 10 s when hundreds of validators return, or after a power cut. With 500 on one machine it is 16 to 21 s. With no idle core, a proposer that is faulty or cut off can also make transfers wait over 10 s, a large submission can lose to small ones for a minute, and a small relay may answer no desk for 30 s or more after its return. Small networks have more ledger nodes than at `cf174e89`, and so need more cores. Leave relays [spare cores](../../docs/operating.md#hardware), and bring validators back in groups.

**Found by.** The review of the limits that our documents admitted.

**How it showed.** On one machine, `tail-stampede` on 500 validators waited 19 to 27 s when 400 returned, and `tag-team` on 120 waited 31.4 s. With 15 Mbit/s for 12 ledger nodes, 152 rows of 75,000 had an answer after 55 s.

## Returns

**Cause.** We profiled that `tail-stampede` on 32 cores, of which other work had about five. These are cores, in the 20 s after the return:

| | Before the return | After | Of which |
|---|---|---|---|
| The 75 ledger nodes that return | | 8.5 | opening their ledgers 2.1, importing a checkpoint 1.6, replaying 0.9 |
| The 62 that stayed | 5.3 | 6.5 | They need 12 in a burst |
| Validators | 2.7, for 100 | 9.4, for 500 | They take 7.7 when all is well. Handshakes were about a tenth of a returning relay's |

So it was not votes, nor copies of batches, which were an eighth of what arrived. The kernel shares cores by process, and the ledger nodes that the chain ran on got a tenth of a core each.
A block of the backlog then took 10 s. Rivals and empty blocks followed, but only after that.

**Fix.** In part. A relay whose own start had to wait for a core [puts off its ledger node's start](../../docs/specification/storage.md#returning-in-a-crowd), by a random time that is longer the less stake it has. The wait shrinks tenfold once the chain stands still.
The first fix drew that wait once, and never looked at the machine again. After a power cut of 30 validators on cores that were half idle, five relays answered no desk for 25 to 28 s. Idle cores now shorten the wait twentyfold, and in the same case all were back within 10 s. The figures below are from before that.
No priority changes, and no ledger node that runs is held back, so [bug 22](bug-22-returning-nodes-starved.md) stays mended.
And a ledger node that is back divides the rate at which it repairs its history by its machine's slowdown. Every archive that returns fetches again what it skipped, and indexes it, which was about half as much work as following the chain.

| Worst wait | Before | With the turns | And slower repairs |
|---|---|---|---|
| **`tail-stampede`, 500 validators on 32 cores** | 36.1, 25.0, 25.3 s | **20.3, 18.2, 15.5 s** | not played |
| Its late rows | 281,000, 258,000, 143,000 | 161,000, 159,000, 63,000 | |
| A short one, with 56 validators and 25 relays on 4 cores | 9.8 s | 4.1 s | |
| The same on 3 cores | | 18.7 s | 6.3 s |
| A short `tag-team`, with 46 equal stakes on 4 cores | 3.6 s | 3.8 s | |
| The simulator's test, with 25 relays on 4 cores | 17.4 s | 3.4 s | |

Each figure is one run, and so near the limit small things decide. We could not make the short `tag-team` tip over, and have not played the one with 120 validators again.

**That gain did not last.** We played the same `tail-stampede` on later commits, in turn with `cf174e89`, on a machine of 32 cores that ran nothing else. Each row is one machine, and the machines differ, so compare only within a row.

| Commit | Its worst waits | Late rows | Worst waits of `cf174e89` | Late rows |
|---|---|---|---|---|
| `bb2bf01c`, with lanes, the API's budget and slower repairs | 31.6, 41.4, 42.3 s | 220,000, 322,000, 217,000 | 17.9, 17.9, 26.2 s | 63,000, 135,000, 279,000 |
| `2707b5f2`, where idle cores shorten the turns | 33.3, 21.2, 32.6 s | 237,000, 126,000, 103,000 | 22.6, 19.0, 19.9 s | 167,000, 58,000, 79,000 |

At `2707b5f2` the worst rows are those sent 10 to 30 s after the return, and no height takes over 9.4 s. With no fault the 500 took 19.3, 19.5 and 20.8 cores at `2993f4b5`, against 18.4 and 18.9 at `cf174e89`, so the steady load is not the cause.
A third such run of `cf174e89`, on a busy host, tipped over with no fault at all: 28.2 cores, three times the votes' traffic, and 21 s.
We also played the first 148 s on one machine with the turns alone, and with the turns on top of the lanes and the API's budget (`a6e9c209`). The worst waits were 15.9, 25.2 and 16.5 s, against 19.3 and 20.1 s, and a third run on a very busy host that left rows unanswered.
The outside check shows the same on 30 validators, which now have 24 ledger nodes where they had 16. On three cores its first 75 s waited 26.5 s, against 4.9 and 5.1 s at `cf174e89`. On four cores it has taken from 6 to 33 s, as the host was idle or busy.

### What kept it going

We traced real collapses, of that check and of a short `tail-stampede` on 160 validators and 7 cores, and counted the simulator's packets and signatures by where they came from.
No link was ever found congested, and no relay was stopped, left unread or held to its lane. So it was neither pacing nor lanes. There were two feedbacks, both older than `cf174e89`, where returning nodes had a low priority and so seldom set them off.

**Validators took late ledger nodes for faulty proposers.** Once a Check took over 0.6 s, emergency mode opened, and after 1.2 s every validator repeated its votes and asked the anchors. A height then had five to ten candidates, and 48 validators sent six times the packets.
Votes went from a fifth of the cores to a half, at a higher priority than the ledger nodes that all were waiting for. The overlay's waits were meant to stretch, but with 36 relays only from a slowdown of 17, which is about where a collapse comes to rest.
So a validator now allows ledger nodes a [crowded wait](../../docs/specification/protocol.md#crowded-machines) of up to 2.4 s, before it proposes a rival, appeals or repeats.

**A backlog was refused while the window was empty.** A backlog comes in submissions of 1,024 rows, and a relay reckoned that every batcher was taking one too. So it took one in ten, by chance, and all the small ones.
One submission was refused for 26 s while blocks were a fifth of the window. A relay now [doubles its odds](../../docs/specification/network.md#overload) while its refusals leave the window under half full.

| In the simulator, on 3 cores | Before | With the odds | And the crowded wait |
|---|---|---|---|
| A short `tail-stampede` on 86 validators | 33,305 unanswered | 30,659 unanswered | **10.3 s, and 52 late** |
| [48 equal stakes](../rationing.md#slow-heights) with `--spread 1`, at a slowness of 1.0 | 18.9 s | 10.4 s | 11.8 s |
| At 1.05, two seeds | 3,380 and 6,527 unanswered | | 13.2 and 15.9 s |
| At 1.1, where the cores are too few for the load | 23,203 unanswered | 18,853 unanswered | 19.8 s, and 16.0 s with another seed |

| Real processes, one run each, on a host whose speed varied | Before | With both |
|---|---|---|
| A short `tail-stampede`, 110 validators on 7 cores | 22.2 s, and 97,652 late | **12.3 s, and 2,985 late** |
| The same with 140, which is near 10 s before any fault | 22,417 unanswered | 35.0 s, and 123,258 late |
| The outside check's first 75 s, on 4 cores, where neither tipped over | 5.9 s | 7.2 s |

| The full `tail-stampede` on 500, in turn on one idle machine of 32 cores | Worst waits | Late rows |
|---|---|---|
| `cf174e89` | 28.9, 17.5, 35.9 s | 208,000, 133,000, 194,000 |
| With both, as first built | **21.1, 16.4, 18.3 s** | **69,000, 26,000, 30,000** |

With 140, the votes' traffic after the return fell to a third. On an idle host, the 110 had taken 5.7 s without either change.

**Tried and dropped.** Stretching only the overlay's waits, threefold: 23.2 s at 1.1. Stretching all of them with the crowded wait was a little better, with 7.2 s at 1.0, but would slow the first repeats after every power cut.
Opening no iteration during the crowded wait did as well as the rule above, but let a proposer waste it by showing its candidate to a few. Raising the odds until the window is full gained nothing.
Earlier, executing no candidate that has a rival gained nothing. Nor did having winners of tickets wait for lower ones, while the repeats went on.

[Later work](../returns.md) has starts stand back, and lets a lone ledger node go ahead.

**What is left.** On full cores, a proposer that is faulty or cut off has [still made rows wait over 10 s](bug-198-all-tickets-at-once.md). A return still adds work that a full machine has no room for, and the last ledger nodes take 30 s. Where the window is smaller than a few submissions and stays half full, large ones still lose to small ones: in the outside check on three cores, which were full before any return, one waited 61 s with a first form of these fixes, and 55 s without.
We have not tested the slower repairs or the founders' rule apart from the rest.

## A stall's backlog

**How it showed.** We played 12 validators and 60 clients on two simulated cores, about 90% busy, with waits of under 4 s. After a stall of 16 s blocks came on time again, but the waits stayed at 20 s, and the backlog grew.

**Cause.** We counted the API's messages by kind. A client that finds blocks late seals twice as many envelopes, and each then gets further copies. So there were three to four times as many submissions as before, for the same rows. The queues kept relays late, and that kept the clients at it.

**Fix.** A client measures how long its submissions wait to be acknowledged. Beyond 100 ms it spaces its envelopes and pings by six times the excess, up to 2 s.

| Late rows of 36,000, one run each, at a slowness of | 2.6 | 2.8 | 3.2 |
|---|---|---|---|
| Before | 12,225 | 17,068 | |
| Nothing more for a relay that is 0.5 s late | 6,608 | | |
| Fewer pings alone | | 16,086 | |
| Fewer envelopes, by the delay of the quickest third of the relays | | 5,104 | 24,463 |
| Fewer envelopes, by the delay of its own submissions | | 0 | 6,140 |
| **And fewer pings** | 0 | 0 | 73 |
| And more patience with slow relays | | | 0 |

We left the last out, since liars could earn that patience. Relays that are quick only because they are behind and unused spoil any figure that is taken over the whole pool.

**Cost.** On overloaded relays an instruction waits up to 2 s at its desk. On cores that were too few all along, the worst wait rose from 8.3 to 9.5 s.

**What is left.** The TypeScript client has no such rule. Nor does it help where executing takes the time: with each row weighing as twelve, on cores that were already too few, blocks grew to 30 s of work with or without it. The express lanes lie outside the window, and a ledger node checks new batches while it executes.

## Bandwidth

**Cause.** The window measured processors, but not links. Batches waited in queues for seconds, and each relay asked again for what it lacked, through the same queues. No candidate was ever held by enough relays, so every block was empty.

**Fix.** While the kernel finds the links to half of the relays' stake congested, [batchers cut less and relays wait before they ask](../../docs/specification/network.md#full-links). The earlier attempt only refused submissions. That failed because one submission is 0.7 s of the whole link.

| Real processes, 12 ledger nodes on one link of 15 Mbit/s | Offered a second | Answered | Copies among the batches |
|---|---|---|---|
| Before | 3,000 | 152 in 55 s | 38% |
| Only cutting less | 3,000 | 9,280 in 55 s | 54% |
| With the waits before asking | 3,000 | 26,987 in 55 s | 7% |
| The same | 9,000 | 21,211 in 45 s | 19% |

The link is an `htb` class on a loopback with an MTU of 1,500, and a queue of 600 KB. It is full throughout. Full batches would carry 1,500 rows a second, but each small one repeats its groups' signatures, and takes twice the bytes for a row.
Cuts of at least 32 KiB brought back the stalls, and sorting a submission by its senders gained nothing that we could measure.

**Cost.** After a start in a crowd, a ledger node is back up to 30 s later if the machine has no idle core meanwhile. If the chain needs it meanwhile, transfers wait about 5 s more: 8.3 s in the simulator's test, against 3.0 s.
After a power cut of crowded machines, ledger nodes start 2 to 5 s later: with 46 real validators and 10 s of darkness, the worst wait went from 17.3 to 21.1 s, and no row was late. From a slowdown of 8 on, a faulty proposer that withholds its candidate's batches wastes up to 2.4 s in place of 0.6 s, faulty collectors up to 1.6 s of a round, and an emergency block or a first repeat comes up to 1.8 s later.
Whoever has had submissions refused for some seconds can then get one in at every relay at once, beyond the window. On a crowded machine an archive says `repairing` for up to 16 times as long. For up to 15 s after links have been congested, a missing batch is asked for 1 s later.

**Test.** `TestAStallsBacklogDrainsOnCoresThatOnlyJustCarryTheLoad`, `TestCrowdedRelaysProposeNoRivalWhileACandidateAwaitsItsCheck`, `TestOnACrowdedMachineTheLowestTicketHasLongerToItselfUnlessItIsUnfit`, `TestALargeEnvelopeWithNoDispatchGetsPastLightTraffic`, `TestLedgerNodesAreBackInTimeAfterAPowerCutOfAComputerWithCoresToSpare`, `TestRowsAreAnsweredInTimeWhenACrowdReturnsInABurstToTheComputerOfThoseWhoStayed`, `TestLedgerNodesThatWaitForTheirTurnsStartOnceTheChainNeedsThem`, `TestRelaysThatAreShortOfBandwidthSettleHalfOfWhatTheirLinesCarry`, `TestRelaysThatShareAFullLinkKeepSettlingAndSpeedUpWhenItHasRoom`, `TestFaultyRelaysCannotSlowABatcherByFeigningCongestion`, `TestACrowdedMachineFillsItsGapsMoreSlowlyButNeverStops`, `TestAHealthyNetworkSendsAndChecksEverythingOnceAndMissesNoBlock`. What is left: `TestAComputerThatOnlyJustCarriesItsRelaysKeepsTheWaitAfterACrowdHasReturned`
