# Bug 1405: a black start's backlog takes 35 s

**Open.** In one run of `black-start` (seed 9509, `4a8d3308`, 2,000 validators on 122 Zen 5 machines of two cores), 114,484 rows were late and `resumes` was missed by 0.6 s. The backlog was gone 35 s after the restart, where 20 are the aim, and the night after 72 s, where 60 are. No outcome was wrong. This is a model-run reading of its records, with no profile. Times count from the restart.

Much of what follows has since been cured: see [the climbs](../climbs.md). The plain `black-start` has not been played again at full size.

**Cause.** With 30% of stake away, each block waits for most of the 138 relays that are left. Of those, 86 shared a machine with another, and such machines were idle for only 4 to 12% of the time. Those with one relay were half idle once it had started.

**With a machine for each relay, the same workload met both aims.** In one run on the roomy deployment the first vote came after 7.1 s, the backlog was gone after 17.4 s, and the night after 34.6 s. Three rows were late: see [bug 1406](bug-1406-waiting-transfers-hold-each-other-up.md).

## Until the first receipt

| | A relay alone | One of two |
|---|---|---|
| Loading the checkpoint, with 2.6 million positions and a million trades: median, worst | 4.5, 8.7 s | 7.9, 14.7 s |
| It has replayed five heights and executed the first new block: median, 90% | 7.9, 9.1 s | 13.2, 16.0 s |

Leaves were ready after 4 s, and then said that the height had no quorum of ledger nodes. Nine in ten of those had opened by 11.2 s, and the first block was validated at 12.2 s. So a "first vote after 12.3 s" is the wait for ledger nodes. While they loaded, the kernel took 37% of the shared machines. We suspect the 1.2 GB of fresh memory that each touches, at [2 ms a megabyte](../cheaper-rows.md).

That block was final at 15.5 s. It had no ordinary row, and ended 10,374 of the night's trades. **So the backlog's first receipts came only at 23.2 s.**

## The backlog

| Height | Rows | Opened | Proposed, at the median relay | Executed by the median relay alone | By the median one of two, and by 90% of those | Final |
|---|---|---|---|---|---|---|
| 177 | 185,000 | 15.0 s | 16.8 s | 17.3 s | 19.9, 23.7 s | 23.2 s |
| 179 | 141,000 | 22.9 s | 23.5 s | 25.6 s | 27.0, 28.6 s | 29.1 s |
| 181 | 185,000 | 28.8 s | 29.3 s | 30.9 s | 32.2, 33.7 s | 33.2 s |

That is 29,000 rows a second, of which 9,400 are new. The report's 43,151 is a stretch of 10 s that holds two of these blocks. Each closing block was proposed when 110 to 130 relays had executed, and none of the backlog is executed meanwhile. From 11.5 to 37.5 s the median ledger node used 13.7 s of a core, or about 23 µs a row with the night's work.

**Which rows are late.** Those sent from 10 to 24 s after the restart: 114,000 of their 132,000, which waited 13 s at the median and 23.5 s at worst. Members have them by their share of the load. Older rows waited longer, but the audit allows a backlog extra time, and allows none to what queues behind it. Blocks are not filled by age either: of the 244,000 rows that were open at the restart, 60,000 came only in the third. About 55 other late rows had awaited their turn: see [bug 1406](bug-1406-waiting-transfers-hold-each-other-up.md).

**The night** had ended only 44,000 trades when the backlog was gone, since large blocks and slow pairs leave the clock little budget. The rest took 38.6 s, which is [bug 666](bug-666-a-night-takes-over-ten-seconds.md). The last relays to catch up said that they had 0.13 and 0.20 of a core, which is [bug 1300](bug-1300-a-starved-relay-returns-slowly.md).

## Not tried

We found no plain defect. To meet 20 s here, loading and executing must both take about half as long.

- A checkpoint that holds the trades' indexes, or a ledger that makes them after its first block.
- Executing the next block of a backlog while the slow relays finish this one.
- Filling a backlog's blocks with the newest rows first would make fewer late by the audit's rule, and end it no sooner.

**Test.** `TestABlackStartsBacklogIsGoneWithinTwentySeconds` is expected to fail, with 32.6 s. It has no night, so we chose its 0.35 core to give the run's waits. With 0.5 core it takes 19.3 s, and 9.3 s if loading is free too.
