# Transfers go before the night

**The problem** is part of [bug 1528](bugs/bug-1528-a-black-start-with-a-night-takes-85-seconds.md). A million trades fell due in a stall. The first closing block then had three quarters of a budget, "since no block follows for an interval". But after a stall the next height opens at once, so ledger nodes came to the backlog's candidates 5.7 s late, just as the emergency block was requested. Each later pair gave the night another second. The transfers were promised within 10 s, and the night's trades end the same whenever they are seen to.

## What shows a backlog

All nodes must agree, so only the chain can say.

| | |
|---|---|
| A large block, or a long gap: the study's prototype | It would yield all through a quick network's busy day, and put the clock behind where it had nothing to do. Rows cost twice as much then |
| The age of the instructions' signatures (argued) | A desk with a backlog leaves it unsigned, and a file may be signed long before it is sent |
| A flag in the header (argued) | It changes every receipt, and a proposer could set it at will |
| **A stall, or a large block after a slow pair, and only while 32,768 due trades are left** | Chosen. Less than that is about one pair's work, and is better done at once |

A stall was at first a gap of 10 s. In the simulator, a block that had been dated before a stall of 12 s was decided after it, which left gaps of 2 and 9.4 s. The next block was nearly empty, and the backlog came 0.2 s later, so the clock did not yield to it. It is now 6 s, and counts for two pairs.

## The floor

A flood looks like a backlog. So the clock yields 16 times, and from then on in one pair of five, until it has caught up. Whatever members and proposers do, a night thus takes at most 16 pairs and a quarter more than at its least pace. The count is in the checkpoint, in the number that had the pace.

That also keeps [the rations](rations.md) right. They let half of the least pace's work wait in each pair, and the clock still does four fifths of it. In the 16 pairs, rations of 133,000 instructions can pile up, and relays stop a member at half of its room of a million whatever the clock does.

An emergency block's pair is not counted, so its closing block never yields.

**How much is left to the clock.** We began with a sixteenth in each block. On starved nodes that was still 0.3 to 0.9 s of a pair of 6 s, since judging a trade beside a long agenda costs several times its count. Then we tried a single step, and the random days failed: they rely on an unlimited budget never being behind. It is a 1,024th.

## Slow votes

The pace grew only after a pair of under 1.6 s. With 30% of stake away the votes take most of that, so a night of 490,000 stayed at a quarter of a budget for 28 s, on ledger nodes that used under half a core.

| | |
|---|---|
| Longer pairs for all | [Tried before](a-night-without-pauses.md): transfers waited 8.4 s |
| Take the votes' time off, and scale the rest (argued) | A starved node looks the same as slow votes. The budget would double twice before a gap showed it, which makes a pair of over 6 s |
| **Let a pair take 0.4 s longer than it does at the least pace, but at most 2.6 s** | Chosen. The budget still grows only in proportion, so a wrong guess costs half a second a pair. The first quick pair takes the allowance back |

With votes of 1.4 s and a whole budget of 1.6 s, the clock gets at least 7 sixteenths where it had 4. That is computed, in `TestSlowVotesAreNotTakenForASlowClock`, and not measured: the stand-in's votes are quick. **It costs** a transfer up to a second more in such a night. And it gains nothing where the slowest needed ledger node is busy already, as it was in a black start on Zen 3.

## Measured

A stand-in on one machine plays half the size: seven relays on three cores of an EPYC without AVX-512, with each ledger node held to 0.18 core. Other work kept the machine's load near 55. The builds differ only in these changes, and ran in the order of the numbers. No outcome was wrong.

| | Runs | Late rows | The backlog is gone, s | The night has ended, s |
|---|---|---|---|---|
| Before | 1, 4, 8 | 186,445; 105,981; 280,603 | 91, 86, never | 91, 86, never |
| Yielding to a sixteenth, and the pace, by themselves | 3 | 71,826 | 93 | 92 |
| With [the long agenda's cures](a-long-agenda.md) | 2, 5 | 66,950; 57,516 | 41, 50 | 82, 75 |
| **And yielding to a 1,024th** | 6, 7, 9 | 43,064; 106,425; 47,305 | 89, 89, 39 | 89, 89, 84 |

"Never" is not before the run's end. In run 7 the first block came 9 s later than in the others, before the clock could matter. The last two rows differ by less than the runs do, so the smaller share is not shown to be better.

A backlog counts as gone once waits are under 4 s. On these nodes a quarter of a budget takes about 2 s, so that may come only with the night's end. The late rows say more.

At full size, with the other changes to a black start, the backlog was gone after 23.8 s and the night after 84 s, in one run on Zen 4. Before all of them it was 71.5 and 109 s, on Zen 3. We have not played the ordinary night at that size.

## What stands in the way

- Loading comes first, which was 10 of those 24 s.
- A transfer that awaits its turn, and that the night really contests, waits for the night, which now begins later. In the stand-in about six did.
- The work is only put off, so the night ends no sooner for it. After the backlog it took another 60 s, in pairs of about 2 s whose votes waited for the slowest needed ledger node. To end in 60 s, a trade must be about 40% cheaper.
- The least pace is too much for nodes as slow as the stand-in's. It can't be less, since the work that nobody pays for must fit.
