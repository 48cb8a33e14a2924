# A million trades that wait

*Its rules for a backlog are superseded by [settlement-clock](settlement-clock.md).*

**The problem.** A trade that was short for a minute failed for both firms, and a T+1 trade couldn't be entered at all. Letting trades wait is easy. What is hard is that members then decide how much work the ledger
owes: one credit can concern 100,000 trades, and a million can fall due in one millisecond. Every relay must do that work in the same order, and ordinary transfers must keep their p99 within 0.3 s meanwhile.
[docs/specification/lifecycle.md](../docs/specification/lifecycle.md) has the rules, and [netting](netting.md) the choice of which trades settle together.

## What we chose

**The schedule is optional on the wire.** The kind's top bit says that one follows, so a plain transfer is not a byte longer. Dates travel as times, and the calendar only converts. The ledger then has one notion of time, and a bench can use any millisecond.

**A queue for each position, sorted by size within a priority and a day.** A credit then finds the trades that it covers with a seek or two, and touches no other. That is why age counts in days, as it does in T2S, and why a trade's life is capped: both keep the number of seeks small.
We rejected, without building it, a queue in order of arrival that each credit walks. One unit sent to a position that 100,000 trades lack would cost 100,000 steps, or else need a cursor that the next credit resets.

**Allowances, and turns.** Each kind of work has a fixed allowance, within which members take turns. A trade is charged to a member that signed for it, so nobody can lengthen another's queue. What can't wait for its turn, namely that an overdue trade or one
under a revoked key must not settle, is checked whenever a trade is touched, and only its leaf waits.

**The heavy work is in the closing block,** and a relay puts off executing that block until its parent is final. No receipt of a transfer needs a closing block's results, but finalizing and executing share the ledger, so the order matters.
The price is that a trade which falls due gets its receipt one block interval later.

**Candidates for netting are found by following the assets.** A window that rotates through the short trades would have been simpler. But if each of three members has 5,000 trades waiting and gets 136 places, their circle is in the window once in 50,000 cycles.
Following what a trade would deliver to the trades that it would cover needs no index but the queues, and ends at once at most junk.

**The first `CANCEL` of two stays open.** Had it been answered `settled`, a desk would have held a receipt that reads like a cancellation for a trade that could still settle.

**A revoked key puts agreed trades on hold.** At first it cancelled all that was waiting, which was right while only unmatched instructions waited. Now that would let any member out of any trade.

**A part is at least a hundredth of the trade.** Otherwise two opposite trades pass one unit to and fro for ever, at no cost to their members and with two leaves each time.

**The client parks what is open.** It judges relays by whether blocks pass over what they hold, and by that rule every relay fails a trade that waits for a week. So an instruction leaves that account at its first step.

## What it costs

All figures are from one 32-core machine that was busy with other work, at load averages of 25 to 70, so they are rough and on the slow side.

`BenchmarkBesideAMillion` times the ledger alone, with a million positions, over 60 pairs of blocks. Each block of 6,000 ordinary transfers credits positions that the waiting trades lack. Times are the median and the worst, in milliseconds.

| A million trades | Block of transfers | Closing block | Trades that ended |
|---|---|---|---|
| none | 13, 23 | 0, 0 | |
| far short of cash | 64, 100 | 111, 194 | 5 |
| a little short of securities | 53, 66 | 62, 79 | 1,480 |
| a little short of cash | 90, 129 | 238, 340 | 256,005 |
| all falling due at once | 28, 51 | 502, 825 | all |

On four real validators, at 3,000 ordinary transfers a second:

| | p99 | Worst | A relay's CPU and memory |
|---|---|---|---|
| nothing waiting | 2.20 s | 2.29 s | 0.23 core, 85 MB |
| a million waiting, through a checkpoint | 2.24 s | 2.34 s | 0.54 core over a run that includes entering them, 2.1 GB |
| 200,000 falling due together | 2.44 s | 2.63 s | |
| the same, if closing blocks are not held back | 2.54 s | 2.72 s | |

The last two are one run each on the machine at its busiest, so they say little of what holding back is worth.
The first seed of [netting's day](netting.md), 20,000 trades due at once, settled 99.0% of the relaxation's value on the same cluster, with the last receipt 2.0 s after they were due.

**What is dear.** An open trade takes about 850 bytes of live memory, half of it in the trees, and a million make a checkpoint 100 MB longer. Restoring them takes about 10 s, since every index is rebuilt by insertion, and a relay that restarts is away for that much longer.
Executing a block in which half the transfers are instructed by each side and matched a block later went from 7 to 14 µs a transfer.

## What we had wrong

- We first gave every block the same allowance for retries. When credits kept waking trades, blocks of transfers took 162 ms at the median and 274 at worst. They now get a quarter, and the closing block does the rest.
- We first had any block run a cycle if none had for 5 s, in case empty blocks were rare. They never are, and the rule would have put a cycle in front of the first receipts after every stall.
- We thought of a block's outcomes as small, since most leaves take two bytes on disk. A leaf of an earlier instruction holds its whole body, so a cycle's can outgrow the largest message between peers. An archive could then never have repaired that block. They now travel in parts.

## A backlog on starved relays

*The register has since been [made cheaper](execution.md#trades-that-stay-open), so its figures on this page are too high.*

On 2,000 validators whose relays had about half a core each, a backlog with 30% dated, waiting and matched trades drained at only about 4,200 rows a second, and broke the 10 s promise.
In profiles of eight relays, executing took 31% of the processor, desks' signatures 17%, leaves' votes 8%, and charging batches to members 8%, most of that on the voting loop. We made two changes, and neither alters a result.

**A batch's payers are read once.** To judge whether a candidate censors, a relay parsed each of its instructions again and looked it up in the index. A batch now keeps each instruction's payer and load, and whether it is a copy.
That takes 12 bytes an instruction, and 16 for each of the batch's payers.

**A Bloom filter stands in front of two of the register's trees.** Every transfer asked one whether its ref was open, and the other whether a trade lacked what it credited. That was 7% of the relays' time, though the answer is nearly always no.

| Medians of alternate runs, on a busy machine | Before | After |
|---|---|---|
| Judging a candidate of 20,000 transfers (`BenchmarkOwes`, 3 runs) | 12.1 ms | 2.1 ms |
| Executing 19,000 trades (`BenchmarkBacklog`, processor time, 9 runs) | 152 ms | 123 ms |
| Their closing block | 77 ms | 80 ms |

By those profiles the two should save a relay about a tenth of its time. **That alone won't keep the promise there,** and it has not been run on 2,000 validators.

The closing block gained nothing. What is left of it and of execution is spread thinly, over cache misses in the books and changes to five trees for each trade. We had guessed that the cash leg often misses the page that was
prefetched for the bonds, but it took only a third as long to find as they did. One lead is still open: all seven relays that were voting undid a block within those 15 s, so some of their execution was wasted. We don't know how much, or why.
