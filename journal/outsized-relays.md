# A large relay on a full machine (bug 244)

**The problem.** In seconds 146 to 170 of `tail-stampede`, every block needs the relays with 8.9%, 5.7% and 4.0% of stake. Each shares two cores with two small relays and a dozen leaves. [Rows were late](work-budget.md#with-a-client-for-each-member) in the simulator at a slowness of 1.8 and 2.2, though real runs had none.

## Is the simulator right?

Cores used, in the real run at `da17a3ce` and simulated at `13152dee` with a slowness and a spread of 1. Real processes were sampled on 11 machines, which were a little busier than the rest.

| | After the drop: real | Simulated | In the burst: real | Simulated |
|---|---|---|---|---|
| A leaf | 0.011 | 0.012 | 0.010 | 0.014 |
| A relay's validator | 0.057 | 0.041 | 0.054 | 0.044 |
| A ledger node | 0.124 | 0.096 | 0.155 | 0.150 |
| The largest relay, both processes | 0.30 | 0.24 | 0.34 | 0.30 |
| Its machine's tunnel | 0.22 | 0.21 | 0.27 | 0.20 |
| Its whole machine | 1.16 | 0.87 | 1.26 | 1.05 |
| The mean of all 122 machines | 0.62 | 0.43 | 0.64 | 0.54 |

So those machines had a slowness of 1.2 to 1.4, and their leaves' speeds differed by up to 1.5 times. At 2.2 with seed 11, the largest relay's has 2.9.

**We changed no cost.** Profiles of 13 real ledger nodes give 0.026 core for desks' signatures, where the table gives 0.037, and a burst costs about 9 µs a row, where it gives 16. But batchers' signatures took 0.011 and are not charged, and the totals above are too low. To lower only what is too high would flatter us.

**Three things in the model were wrong, or had become so.**

- Real tunnels run at a niceness of -10. Simulated ones competed as equals.
- All desks' requests stood in one queue, and each waited for the loop. So a ping took seconds, and drew ten heartbeats in each: 1,400 packets a second at the largest relay. A real stream waits only for its own requests, and a ping never for the loop.
- Since `287ecb49`, small relays' ledger nodes are nicer than large ones'.

## What an outsized relay sheds

A relay is *outsized* if it has five times the average relay's stake. The largest cost its machine 0.45 core, against 0.2 for a plain one. Each second it had 265 pings, turned 26 new callers away, and served 64 leaves.

| Rule | Why |
|---|---|
| On too small a machine it serves only leaves that insist | Most of their cost is for each bundle, so 16 would cost nearly as much as 64 |
| Leaves remember a full relay for 256 blocks, also if it answered late, and insist at the smallest | They forgot after 16, and those that an outage left alone all went to the largest |
| While it waits three times as long as it runs, it doesn't check in, and uses its ticket a timeout late | A proposal is about 800 packets. If such relays had no tickets, one height in 20 of this outage would have no winner |
| Clients ping a slow relay less, and its usual delay makes them doubt no other | It is in every client's pool |

We did not have it send desks away. Clients would then be left with the small relays, most of which an attacker can own.

## What each gave

Worst wait, one run each, at a slowness of 2.2. The builds differ in other commits too, and the rows with a star drew uplinks with a quicker hash.

| | Seed 11 | Seed 13 |
|---|---|---|
| Only the model of the API mended | A pair took 14 s before the burst | |
| And the tunnel's, with the rules for leaves and pings * | 22,164 rows late by second 26 | |
| And proposing last * | 7,667 by then | |
| The same without the rule for pings * | 11.6 s by second 20, against 9.2 | |
| All four rules | 15.9 s | 11.2 s |
| And an outsized relay's ledger node at a niceness of 0: not kept | Stopped at second 25, with 50,000 rows open | 9.6 s |
| **All four, and cores shared by stake** | **6.75 s** | **6.6 s** |
| The same, but no relay counts as outsized | 7.5 s | |

We had expected shedding to be enough. It was at 1.8, where seeds 11 and 13 fell from 13.8 and 11.7 s to 4.6 and 5.8, with the first two mends of the model. At 2.2 the two small neighbours took up what it saved, and had twice the large relay's share. **Sharing cores by stake gave most.**

With the code of `4912a5ea`, less a few minutes of other commits, no row was late:

| Slowness | Seed 11 | 12 | 13 | 14 | 21 and 22, which we had not tuned on |
|---|---|---|---|---|---|
| 1.5 | 5.2 s | 3.8 s | 3.7 s | 3.7 s | |
| 1.8 | 5.4 s | 4.35 s | 4.55 s | 3.8 s | |
| 2.2 | 6.75 s | 6.4 s | 6.6 s | 4.6 s | 6.7 and 5.35 s |

We played only those 24 s, and not the returns before and after them.
