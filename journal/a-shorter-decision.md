# A shorter decision

**The problem.** [Checked netting](checked-netting.md) took 40 s of a core for a mixed day of 500,000 trades, and a night is to end in 12 s. One member's gridlock took minutes, and a node that loaded a checkpoint did all that again ([867](bugs/bug-867-a-returning-node-decides-again.md)).

Times are processor time of the decision alone, on a Xeon (Ice Lake) without AVX-512 whose cores were all busy. They vary by a third. Steps and shares of value are exact.

**The roofline.** A unit touches four positions, two of them at random among half a million. Building the table, repairing, checking and slicing each visit it about twice, so some 30 misses of 100 ns, or 1.5 s for that day.

## Where it went

A trace of the day of 200,000 showed the same set of 91% being found seven times. Each check then tore it down: to 21%, 79% and 90%. We had taken that avalanche for the price of the rule that a senior wins.

It was the repair's fault. An overdrawn account dropped its most junior purchase, and most purchases are sold on. To drop one of those brings the buyer no cash, and leaves the seller short too. So each drop bred others.

## What we tried

On the mixed day of 200,000. It was 465 million steps, and 91.35% of the value.

| Change | Million steps | Value |
|---|---|---|
| Compare 4 units for a drop, and not 24 | 475 | 91.3% |
| One circle pass | 378 | 88.5% |
| Search once, and propose that set in every pass | 413 | 57.3% |
| The exact solver only among up to 20,000 | 377 | 91.5% |
| **Drop the most junior debit that does relieve the position** (with that) | 142 | 89.8% |
| And no search but that repair in the first pass | 93 | 90.7% |
| **And try the dropped units again, on the same set** | 91 | 91.1% |
| And try them again after the check, with another check | 121 | 91.1% |

The first check now leaves 90.3%, and the circle pass adds under a point. So nearly all of a tight day settles under the strict rule, where a third or more had settled in passes that ignore rank. The search of versions 2 and 3, with its three copies of the problem for each pass, has left version 4.

A short unit now sleeps in a heap by what it needs, and a position wakes only as many as it could cover. Fetching a sample's memory together saved a sixth.

| Day | Before | After | Value | Of `top` | Robbed |
|---|---|---|---|---|---|
| The scenario `night`: 180,000 that are not funded | 0.8 s | 0.2 s | the same | | |
| 200,000 mixed | 12.4 s | 1.9 s | 91.35, 91.00% | 92.75, 92.78% | 0, 0 |
| 500,000 mixed | 40 s | 5.5 s | 90.85, 90.73% | 92.30, 92.41% | 0, 0 |

Those are one run's sets, and `BenchmarkFairness` judges four cycles. One small day moves by several points with any change, so we drew twelve of each size. Cells have the mean value, and that of `top`:

| Trades | Before | After |
|---|---|---|
| 500 | 49.1, 51.0% | 51.4, 53.9% |
| 2,000 | 79.3, 80.7% | 83.3, 85.4% |
| 5,000 | 91.1, 92.5% | 90.5, 92.6% |
| 20,000 | 92.0, 93.7% | 90.9, 93.3% |

**What got worse.** Days of 5,000 to 20,000 lose up to a point, since seniors that were passed over in a circle pass are now served, at the cost of more juniors.

## Knots

Only a position that doesn't hold all its debits makes one unit matter to another. So the decision forgets the others, and joins the units into knots. The stock night falls into knots of up to eight, most of which settle whole without a search. A mixed day is one knot.
Batches of knots are decided and booked in turn, the small ones first, and a checkpoint says which batch is in hand.

That helps a stranger's circle only if it falls due with the gridlock, shares no tight position with it, and nothing in the run has followers. What falls due later still waits for the whole moment. A clock for each knot would mend that, and one gift would join the knots.

## Hostile gridlocks

So the other lever is what a hostile unit costs. A check charged only the trials that it undid, and 250,000 trades in parts were each looked at 48 times. It now charges everything, first to a common pool and then to the unit's member.
We first tried that without the pool. Small honest members then ran out, barred their positions, and the avalanche was back: 13.6 s for the day of 500,000.

## Slices

Cutting is now a third of a mixed day's decision. Comparing 4 credits in place of 24 saved little, and made a piece of 14,498 trades. With 2 the pieces passed the largest circle, and a quarter of the value was lost. So it compares 32.
