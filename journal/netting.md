# Netting: which waiting trades settle together

From protocol version 4 this search only proposes a set: see [checked-netting](checked-netting.md).

## The problem

A chain of deliveries fails by order of arrival, and a circle always does. Retrying helps chains, but not circles, nor members who
can pay for what they buy only out of what they sell. A set of trades can settle if every position covers its net change. Choosing
the most valuable set is an integer program. Every relay must get the same answer, in a fraction of a block interval, from
input that members choose. That rules out a solver: its time has no bound, and its arithmetic is floating point.

## The days

`go run ./benchmarks/netting`, at commit `76608ced`, draws 20,000 trades among 180 members and 400 bonds, in chains and circles of two to six. A tenth of the chains'
first sellers lack the securities. It compares each method with the linear relaxation, solved by `cbc`, which no method can beat.
There are five shapes of day, so that no method is fitted to one:

| Day | Members and bonds | Sizes (deviation of the logarithm) | Cash, as a share of net debt |
|---|---|---|---|
| usual | Zipf 0.8 | 1 | 0.9 to 1.1 |
| even | uniform | 0.5 | 1 |
| lumpy | Zipf 1 | 1.8 | 0.9 to 1.1 |
| dry | Zipf 0.8 | 1 | 0.4 to 0.8 |
| ragged | Zipf 1.1 | 1.2, and buyers often sell on only a part | 0.8 to 1.2 |

## The methods

The share of the relaxation's value that settles, worst and best of five seeds. The search was developed on three other seeds.

| | usual | even | lumpy | dry | ragged | Longest |
|---|---|---|---|---|---|---|
| One try each | 22 to 23% | 16 to 17% | 19 to 21% | 21 to 24% | 31 to 33% | 1 ms |
| Retrying | 57 to 60% | 63 to 65% | 38 to 42% | 55 to 62% | 54 to 60% | 9 ms |
| Take all, drop the smallest debit that covers an overdraft, then retry | 82 to 93% | 82 to 90% | 73 to 92% | 67 to 75% | 91 to 96% | 12 ms |
| **Take all, drop by trial, then try the dropped again** | **98.6 to 99.0%** | **98.8 to 99.1%** | **98.5 to 99.1%** | **97.2 to 98.3%** | **98.9 to 99.4%** | 256 ms |

The first three stay in the script. The last is package `netting`. It differs from the third in two ways. It judges a drop by the whole chain that
falls with it, so it prefers the last link of a chain to the first. And it gives each dropped trade another try, with the deliveries that it needs and
those that it allows, even if something else then has to go. The usual day takes 70 ms; only a dry or lumpy one uses the whole budget.

## What failed, and what we had wrong

- **Dropping the least urgent trade,** as a simple depository might, settled 39 to 68%: no better than retrying. Each drop moves a cash overdraft to
  the seller, who drops something unrelated, and so on through the whole day.
- **We expected to need a flow algorithm for cash,** to steer an overdraft towards members with some to spare. We built it, with a height for each
  position as in push-relabel. Heights of up to 0, 2, 8 or 30 gave the same result to within 0.4 points on 14 days of 15. Counting the overdraft that a drop passes on,
  without heights, gained under a point on dry days and lost up to three on a lumpy one. Both went.
- **More candidates are not better.** Comparing 256 trades for each drop instead of 24 chose no better, and used up the steps of the largest members.
- **One budget for all was unfair.** Two members could spend it on a puzzle of their own, and leave everyone with the 39 to 68% above. So while dropping, each position has steps in
  proportion to its trades. The second stage has one budget, and a puzzle of valuable trades can use that up, which costs the others the last few points.

## What it doesn't do

It maximises cash value, with all currencies' minor units counted alike. In that search, priority only decides between equals: [another](bugs/bug-35-priority-loses-its-cash.md) then sees to it. A free delivery is worth the least, unless a paid one needs it.

## On a running network

The usual day's five seeds, played by `tidelab bench` on 16 validators on one eight-core VM, at `056eab7`. The trades are submitted over 10 s, and all fall due 10 s later.

| Seed | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Share of the relaxation's value with a verified receipt | 99.0% | 98.8% | 98.6% | 98.8% | 98.9% |
| The last of those receipts, after they were due | 2.1 s | 2.1 s | 2.0 s | 1.9 s | 3.9 s |

The target was 95% within 20 s. The audit found no position negative.

    tidelab workload --out W --validators 16 && go run ./benchmarks/netting -seed 1 -workload W
    tidelab bench --workload W --out R && go run ./benchmarks/netting -seed 1 -results R
