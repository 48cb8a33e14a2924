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
| 200,000 mixed | 12.4 s | 1.9 s | 91.35, 91.1% | 92.75, 92.8% | 0, 0 |
| 500,000 mixed | 40 s | 4.3 to 6 s | 90.85, 90.8% | 92.30, 92.45% | 0, 0 |

Those are one run's sets, and `BenchmarkFairness` judges four cycles. There 1 senior of 500,000 is robbed, where 92 were, but the day of 2,000 has fallen from 88.7 to 82.5%. One small day moves by several points with any change, so we drew twelve of each size. Cells have the mean value, and that of `top`:

| Trades | Before | After |
|---|---|---|
| 500 | 49.1, 51.0% | 49.9, 52.4% |
| 2,000 | 79.3, 80.7% | 83.0, 84.8% |
| 5,000 | 91.1, 92.5% | 90.1, 92.6% |
| 20,000 | 92.0, 93.7% | 91.1, 93.5% |

**What got worse.** Days of 5,000 to 20,000 lose up to a point, since seniors that were passed over in a circle pass are now served, at the cost of more juniors.

**Two more mistakes.** At first a purchase counted as no relief if any of it was sold on. On a day whose buyers sell on only a part, that settled 86.2%, against 90.1% before. It now counts in proportion, which gives 88.8%.
And with that change the day of 500,000 collapsed again. One part crept up in six steps, which used up its looks, and it barred a busy account's cash. Looks now count only once the check's common steps are gone.

Other shapes, with 100,000 trades and one seed each. Cells have the value before and after:

| Day | One rank | Three ranks |
|---|---|---|
| Dry: cash is 0.4 to 0.8 of net debt | 83.4, 89.5% | 81.0, 87.1% |
| Lumpy sizes | 83.0, 88.8% | 83.3, 87.6% |
| Buyers sell on only a part | 92.1, 92.2% | 90.1, 88.8% |

A dry day with three ranks still exhausts the check, and takes five times the steps of a usual one. With five times the common steps it settles only 81%, since the strict rule then holds throughout.

The exact solver had 10 million steps in every pass, which was most of a cycle on a gridlocked deep book. A fifth of that settles as much on days of 500 to 20,000. Huge pages for the tables gained nothing.

## Knots

Only a position that doesn't hold all its debits makes one unit matter to another. So the decision forgets the others, and joins the units into knots. The stock night falls into knots of up to eight, most of which settle whole without a search. A mixed day is one knot.
Batches of knots are decided and booked in turn, the small ones first, and a checkpoint says which batch is in hand.

That helps a stranger's circle only if it falls due with the gridlock, shares no tight position with it, and nothing in the run has followers. What falls due later still waits for the whole moment. A clock for each knot would mend that, and one gift would join the knots.

## Hostile gridlocks

So the other lever is what a hostile unit costs. A check charged only the trials that it undid, and 250,000 trades in parts were each looked at 48 times. It now charges everything, first to a common pool and then to the unit's member.
We first tried that without the pool. Small honest members then ran out, barred their positions, and the avalanche was back: 13.6 s for the day of 500,000.

## Slices

Cutting is now a quarter of a mixed day's decision. Comparing 4 credits in place of 24 saved little, and made a piece of 14,498 trades. With 2 the pieces passed the largest circle, and a quarter of the value was lost. So it compares 32.
