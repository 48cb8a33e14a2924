# Slow, and not stopped

**[Lanes](lanes.md) have since replaced much of this.**

**The problem.** At `62eb38a`, 200 validators of equal stake on 8 cores settled 47,000 rows when 48,000 were offered in a minute, but only 35,000 when 180,000 were. More load gave less.
There were two causes, and each is work that is made by being slow.

## Checking what no block will take

Every relay checks every batch, whether or not a block will take it soon. Batchers let three blocks wait, or 18 MiB, however slow the machines were, and kept up to 16 MiB more in a queue each.
So a proposer named batches that the others had yet to check, blocks took ever longer, and the order in which rows were served depended on which relay they had gone to.

| Option | |
|---|---|
| A smaller fixed limit | Whatever suits a slow machine wastes a fast one, and ours differ by 1.7 times from day to day. Only argued |
| A limit that follows how fast blocks become final | It closes in a stall, just before the backlog needs it open, and faulty proposers could close it. Only argued |
| A window of 3 s of checking, timed by each relay | Built first. Once desks [signed in groups](groups.md), checks were so quick that it let in more than could be executed |
| **A window of 3 s of checking and executing** | Kept |

A relay takes a submission only if the window has room, and refuses the rest before it looks at a signature. So relays have no queue, and lose nothing that they accept. The backlog waits at the desks, which send it oldest first.
[The description](../docs/specification/network.md#overload) has the rules.

In the mempool's model, ten relays are offered three times what they can check:

| | In blocks, each second | The slowest block is held after | The oldest half is served first |
|---|---|---|---|
| With the window | 1,025 | 2.4 s | yes |
| With the window held wide open | 1,322 | 9.0 s | no |

So the window does not raise the rate there, and the model has no timeouts that a slow block would set off. What it buys is short blocks, and order.

The window is now 5 s. On small machines, 3 s held blocks to a fifth of their size while a backlog waited and the machines were half idle: see [many-relays](many-relays.md).

**We had wrong** that a full relay should refuse everything. A desk whose relay lags asks another for its receipts, by sending the instructions again. So copies take no room.

## Timeouts that made work

*Since `53d29a7` only the overlay's waits stretch, and by less: see [below](#only-the-overlay-waits-longer).*

With the window in place, the same 200 validators settled 33,000 of 180,000 rows, which was no better. Even at 800 a second the median wait was 15 s. The validators, which touch no transfer, took 60% of the cores.
A round that is merely slow looks like one whose collectors have failed. So every relay turned to 67 anchors, emergency mode opened, and that work kept the next round slow.

These are one run each, at 3,000 rows a second, on 8 cores of a machine that others were using. The first two had a million accounts and the rest 200,000, so they compare only roughly.

| | A relay's validator sends | Answered each second, until the run ended |
|---|---|---|
| As it was | 186 KB/s | 370 |
| No appeal to the anchors | 16 KB/s | 870 |
| The same, with fewer accounts | 14 KB/s | 970 |
| All timeouts five times as long | 18 KB/s | 1,600 |
| **Timeouts stretch while the validator is short of cores** | 18 KB/s | 1,370 |

Longer timeouts for everyone would break the 10 s promise under attack. Timeouts that follow slow rounds can be stretched by faulty collectors, who need only answer just in time.
So we wanted a measure that peers can't move, and tried two.

- **How late a validator's own timers fire** says nothing. With 50 threads queued for each core, the median was 2 ms, because the kernel favours a thread that has slept.
- **How long its threads wait for a core,** which the kernel counts, works. On average 2.3 threads were waiting in the collapse, and 0.1 to 0.5 in healthy runs.

We first stretched from half a thread. But a healthy run on cores that were shared with other work came to that, so it is now one thread. The stretch is the fourth power of the number,
so a crowded network comes to rest at about 1.3 threads and three times the usual timeouts.

    tidelab workload --out W --validators 200 --stake equal --accounts 200000 --bonds 50000 --duration 60s
    taskset -c 0-7 tidelab bench --workload W --out R

## Only the overlay waits longer

An attack and a burst together took the stretched timeout to 7.8 s, which one faulty proposer could then waste. But the work that slowness makes is the overlay's: appeals and repeats.
So now only its waits stretch, and only to the time that this machine would itself need to collect a round. [The protocol](../docs/specification/protocol.md#crowded-machines) has the rule.
A crowded network can therefore still run out of time for a proposer: in the runs below, about one height in ten went to emergency mode.

These are the 200 validators on 8 cores again, with a million accounts, on a machine whose other cores were busy. The desks share the 8 cores, and a run ends 30 s after its last row.

| Offered in a minute | Build | Settled | Best and worst 10 s, each second |
|---|---|---|---|
| 48,000 | `9236104` | 47,000: all were answered, in 3.5 s at worst | |
| 180,000 | `62eb38a`, on the same day | 43,000 | |
| 180,000 | `c379a59` | 55,000 | 1,500 and 110 |
| 180,000 | `9236104` | 124,000 | 2,600 and 560 |
| 180,000 | `e8a4897` | 135,000 | 3,150 and 650 |

So more load no longer gives less, but the rate is far from even. In the run that settled 55,000 a relay's validator sent 43 KB/s, against 9 in the other two, so it had probably fallen to appealing again. We don't know of a change between those builds that would prevent that.

The other case that used to fail is three outages of 30%, with equal stakes on few cores. `62eb38a` took 30 s with 120 validators on 14 cores. `c379a59` took 3.3 s at worst with 86 on 10, in one run.

## Twice the load, for a minute

We wanted at least 80% of the peak throughout, and normal waits within 20 s of the backlog's end. **We meet the second and miss the first: the worst 10 s settle about 70% of what the best do.**
The first run, at `9b37551`, had 48 validators of equal stake on 4 cores, with the desks on two others, and offered 12,000 rows a second where about 5,500 can be carried.

    tidelab workload --out W --validators 48 --stake equal --accounts 200000 --bonds 50000 --rate 1000 \
      --scenario overload --burst-rate 12000 --fault-at 5s --fault-for 60s --duration 165s

The backlog grew to 391,000 rows and lasted 138 s. Every row was answered, the longest wait was 70 s, and waits were normal the moment that it was gone.
The best 10 s settled 6,900 a second and the worst 4,300, which is 62%. Two shorter runs gave 70% and 75%.

It is no collapse: the rate was the same while the backlog drained as while it grew, no height took over 2.2 s, and a ledger node received 141 bytes for each row, so next to nothing came twice.
Other work shared those cores. So we ran it again at `a8744cc`, on a virtual machine that ran only this and a twin with `--fixed-positions`, whose ledger doesn't grow. It can carry about 6,000 a second, and was offered 13,000.

    taskset -c 0-3 tidewater devnet --workload W --data net &
    taskset -c 4-7 tidelab bench --workload W --out R --attach net

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Best and worst 10 s, each second | 6,750 and 4,600 | 6,800 and 2,800 | 7,400 and 5,250 |
| **The worst as a share of the best** | **68%** | **41%** | **71%** |
| The same for the twin | 67% | 40% | 73% |
| Longest wait, s | 79 | 105 | 68 |
| Seconds that the machine's cores waited for its host | 0.3 | 49 | 0.2 |

In all of them every row was answered, waits were normal the moment that the backlog was gone, and the audit found nothing broken but the 10 s promise.

The growing ledger is not the cause, since the twin did the same. Nor is idling: in a run on the shared machine, the four cores were busy without a break. Run 2 shows how much the host matters.
The rest is probably that blocks vary from 4,000 to 28,000 rows, and that all relays save checkpoints and compact their indexes at about the same time. We have not told those two apart.

**A steadier window did not help.** Each relay's measure of its own speed swings by a factor of two, so we averaged it over 4 s of work, and not 0.5 s. That gave 60% and 52%, and the third run, on a busy host, was cut off. We dropped it.

## Deadlines in an outage

In the scenario `deadlines`, 20,000 trades fall due just as 30% of stake freezes, and later 20,000 lapse as it freezes again. `62eb38a` took 26 s on 122 small VMs. We have run it only on one machine, which is far easier, and no row was late.

    tidelab workload --out W --validators 200 --accounts 1000000 --bonds 50000 --scenario deadlines --duration 90s --seed N
    taskset -c 0-7 tidelab bench --workload W --out R --clients 3

| Worst wait at `e8a4897`, s | Seed 1 | Seed 2 |
|---|---|---|
| Trades that fall due, from then | 3.1 | 3.3 |
| Trades that lapse, from then | 3.2 | 3.2 |
| Ordinary rows, 3,000 a second | 3.5 | 3.5 |

## 2,000 equal stakes

This table has 1,407 relays, all linked to each other. With 1,000 equal stakes the simulated network was already 100% busy at its first height, because 704 relays appealed to 334 anchors.
So on such a table [a few drawn relays stand in for the anchors](timers.md#flat-stake-tables). The price is that the bound on a round doesn't hold there against an attacker.

    tidelab workload --out W --validators 2000 --stake equal --rate R --duration 20s
    tidelab sim play --workload W --slowness 1

That simulates 122 two-core VMs on a good day, with 11 or 12 ledger nodes on each. A run takes 12 to 20 minutes and 16 GB or more. Relays go on dialling each other for about 25 s after they all vote, so in later runs we added to every row's `at_ms`.

| Simulated, one run each | The first row | p99 and worst wait, s | Late | The median computer, at the end |
|---|---|---|---|---|
| 200 a second for 20 s, `9236104` | at once | 13.5, 13.8 | 1,240 of 4,000 | 47% busy |
| **1,000 a second** for 24 s, `e8a4897` | after 15 s | 5.0, 5.3 | none | 38% busy |

Neither collapsed, and every row was answered. Once the dialling was over, the worst wait was 4.0 s. We played no fault on this table.

**We have not shown 3,000 a second.** We stopped that run for lack of memory after 10 s of load, when 8,000 rows of 30,000 had an answer and the backlog was growing. Its start had also been slower:
25 s in, with no load yet, the computers were still 85% busy and the chain was at height 9. So the time that such a network needs after a start varies, and can be longer than 25 s.

## What is left: too little bandwidth

*Since [mended](bugs/bug-77-collapse-on-crowded-machines.md#bandwidth).*

The window measures processors, and not the network. We put all traffic between 12 ledger nodes through one link of 25 Mbit/s, which could carry about 2,200 transfers a second, and offered 3,000.
They settled about 700 a second. Batches went stale in the queues, and up to half of those that arrived were second copies. Once the limit was lifted, the backlog drained at over 5,000 a second.
It can be far worse. With 15 Mbit/s for 12 ledger nodes and their desks together, 152 rows of 60,000 had an answer after 20 s.

We tried refusing submissions while a relay's own batch had gone a second without witnesses. That gained nothing, probably because three quick links are enough to witness a batch, and we took it out.
A node does [report congestion](../docs/operating.md#hardware), but nothing acts on that, since many small faulty relays could feign it.
