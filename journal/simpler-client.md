# A simpler client

**The problem.** Slowness made the Go client do more: late blocks brought more envelopes (bug 751), and its own delays more dialling (752). And it had so many ways to judge a relay that one misjudgement could stop all sending (98).

**The method.** `tidelab sim play` with the real client: 100 validators on 20 computers, 60 members, 1,000 rows a second that weigh as 4,000, and a fault of 30% from 11 to 23 s. *Overload* has 6,000 a second that weigh as 96,000, on 12 computers. Each figure is one run, in seconds, as p99 / worst.

## Departures

The timetable counted in configured intervals, and gave way to a tenth of one when a block was late. It now counts in the gaps that the client has seen, and never gives way.

| Milliseconds before a 2 s block | A region is killed | It is paused | Overload, and its late rows | Packets that a relay receives each second |
|---|---|---|---|---|
| Before: 1,560, 940, 480, 280, 160 and 80 | 2.91 / 3.15 | 2.89 / 3.20 | 11.07 / 11.73; 9,419 | 131 |
| 1,360, 660 and 160 | 3.30 / 3.53 | 3.25 / 3.88 | 9.25 / 10.06; 7 | 112 |
| 1,420, 720 and 220 | 2.89 / 3.23 | 2.90 / 3.89 | 9.30 / 10.39; 32 | 110 |
| **1,360, 660, 280 and 160** | 2.90 / 3.15 | 2.89 / 3.89 | 9.78 / 11.36; 493 | 114 |

We expected three to do. But now and then the last envelope just misses its block, and the p99 is then the age of its oldest row. An earlier last call mends that too, and costs every row 60 ms.

Fewer departures have a price in the worst wait. An envelope that is lost too near its block to be sent again holds older rows.

The last call was then made 80 ms and half the longest round trip in the pool. With a fixed 160 ms, the median wait in one region with 500 ms blocks rose from 0.40 to 0.50 s.

## One rule

A submission goes to one relay, and to the next in order whenever it is overdue: `client/sending.go` has the rule, and `choice.go` the order. These went: the spare copy of everything without a tail, passing relays over against the best in the pool, the excuse for a block that was cut short, the spacing by queueing, counters kept by hand, and starting afresh.

| With the new departures | Killed | Paused | Cut off, but in desks' reach | Censoring | 100 relays, the largest paused | The API's share of a relay |
|---|---|---|---|---|---|---|
| The old rules | 2.89 / 3.15 | 2.88 / 3.88 | 3.47 / 4.93 | 4.23 / 5.13 | 2.94 / 3.99 | 18% |
| One rule | 2.89 / 3.12 | 2.86 / 3.18 | 3.45 / 4.25 | 4.35 / 5.12 | 3.01 / 4.06 | 15% |

The API costs less since an idle link is pinged every 3 s, not every second. Its blocks show that it lives, and all are pinged as soon as one is in doubt.

**Tails stay.** The plan was to delete them too. But without one, a relay's death has all its open trades sent again, and each goes to more relays until those are credible. That was bug 277.

**The study's rule alone is too slow.** It sends only the oldest envelope again, every two blocks. A liar would then cost a desk three blocks, where it costs one. So that rule is the backstop, and a block that misses a submission still earns it four more copies.

**What we had wrong.**

- Having had a submission first counted as one more burden. A liar that was judged best could then keep it for ever, by asking for it again twice a second: each copy was new, so no block missed it and no probe fell due. A sweep of altered answers found that. Now a relay that hasn't had it always comes first, and a probe goes by the submission's age.
- When a block missed one of a busy member's envelopes, we distrusted all that its relay held. Full blocks then cost 3.1 copies of each, and now 1.9.
- We deleted the spacing by queueing as needless, and overload got worse. We blamed the extra copies, and allowed them longer, which gained little. Counting showed that the cost was in first copies: each envelope needs a signature of every counterparty in it. So while blocks are slow and a quarter of the pool answers late, everything waits for the last call.

| Overload, three seeds | Late rows | p99 |
|---|---|---|
| The old rules, with the new departures | 101; 67,049; 6,761 | 9.5, 18.7 and 11.1 s |
| One rule | 1,163; 67,747; 31,840 | 10.1, 19.5 and 12.9 s |
| With only the last call while slow | 0; 66,001; 0 | 9.0, 18.2 and 9.0 s |
| **And more patience with replication then** | 0; 65,682; 0 | 8.7, 17.9 and 8.3 s |

The second seed draws computers that are too slow for the load, whatever the client does.

## What full size showed

The simulator had none of this. These are from the traces of six clients, on 2,000 validators.

- **Sound relays were called stuck.** The patience fell with each quick sample, to its floor of 0.7 s within a second. But one envelope in ten had just missed a cut, and took 0.8 to 1.0 s. The busiest client called a relay stuck 225 times in 110 s, and sent 38% of its rows again. Each such fault drove its home away, so over half its first copies went to other regions, from which the last departures missed their block. Now a relay has until after its next cut, the patience fades by the clock, and the last call stays near. With long gaps the departures are 40 ms earlier: 1,400, 700, 320 and 200 ms before the block. In the simulator, a region that is cut off then costs 3.58 s at worst, not 4.80, and one that is paused 3.58 s, not 3.24.
- A fixed floor of 1.3 s failed the model of mute relays, at 6.0 s. Counting from the cut then gave 13.6 s on one seed. A mute relay says "replicated" once it hears a later copy's batch, and that counted as its progress, and as a slow sample. Now it counts as neither.
- **In a collapse, rows were batched again and again.** Blocks took 10 s, and the patience stopped at 5. Copies sent because a relay was stuck outnumbered first copies. The patience now grows with the time that the newest block took. The simulator shows no clear gain from that, and it has not been run at full size.

## What a client costs

`tidelab bench --profile`, with 180 clients, one validator and 60,000 rows a second, on an idle EPYC without AVX-512. Three runs each, in turn. The third of the new build was disturbed by its host.

| | `37f3865a` | `f1ce68d0` |
|---|---|---|
| The clients and their connections, for each row | 28.4, 28.1 and 30.2 µs | 24.7, 25.3 and 36.5 µs |
| With the bench's own work, and collecting garbage | 43.1, 44.3 and 46.9 µs | 39.0, 38.4 and 55.2 µs |
| Verifying all their blocks | 7.1, 7.2 and 7.4 s | 5.2, 4.9 and 5.2 s |

A proof's certificates now share one pairing. Of a row's 25 µs, signing is 5. One client with no cosigners takes 10 µs, and much of that is fresh memory: a `Receipt` is 1.2 KB, since an `Instruction` has the fields of every kind. The roofline is about 3 µs, for hashing and parsing.

A relay now sends a pair of blocks' news in one packet. With 180 desks on each of six relays and 500 ms blocks, the machine's packets fell from 20,800 to 17,700 a second, in one run each.
