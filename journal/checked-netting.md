# A search proposes, and a check decides

**The problem.** In protocol versions 2 and 3, netting saw one window, and neither groups nor parts. Claims guessed what a later drain would need, and bugs [665](bugs/bug-665-a-failed-trade-lost-its-place.md), [713](bugs/bug-713-priorities-halve-a-large-night.md), [717](bugs/bug-717-netting-passes-over-a-top-group.md) and [718](bugs/bug-718-a-senior-still-loses-its-cover.md) were wrong guesses. Four more came from mending those.

**The design.** Version 4 decides on all that is due at once. The old searches only propose a set. A check, which needs no search, then gives each senior its cover. [The specification](../docs/specification/settlement.md#decision) has the rules.

## What it gains and costs

`BenchmarkFairness`, on the mixed day. Each cell has version 3's figure, and then version 4's. A senior is *robbed* if it could have had the place of one junior.

| Trades | Value settled | Of `top` priority | Robbed |
|---|---|---|---|
| 500 | 60.3%, 54.7% | 52.6%, 52.7% | 1, 0 |
| 2,000 | 89.6%, 88.7% | 90.4%, 91.2% | 1, 0 |
| 5,000 | 93.6%, 92.8% | 93.5%, 94.2% | 16, 0 |
| 20,000 | 91.4%, 90.8% | 92.5%, 93.1% | 59, 6 |
| 50,000 | 91.6%, 91.4% | 92.3%, 92.9% | 154, 0 |
| 200,000 | 40.7%, 91.4% | 45.2%, 92.8% | 1,674, 8 |
| 500,000 | not run, 90.9% | not run, 92.3% | not run, 92 |

So fairness costs a small day up to a point of value, and the day of 500, which is mostly gridlock, six. The aged day of 2,000 falls from 86.3% to 83.5%. One day's figure moves by half a point with any change to a tie.

On 6,000 nights of up to eight units, judged against all subsets, no senior could simply have taken juniors' places, and nothing more could have settled. On 13, a senior could have settled together with other open trades, at its juniors' expense.

## The check

| Tried | Result |
|---|---|
| Drop juniors until no senior is short, as the only rule (a prototype) | 66% of the day of 200,000, and a hopeless senior blocks circles for good |
| Rounds through all units, until none changes (a prototype) | 281 rounds on hostile input, and no bound |
| **A worklist.** A short unit sleeps on one position, and has 48 looks | Kept. Steps are in proportion to the units |
| 32 or 240 looks in place of 128, and 0 or 1,000 spare steps a unit | The same set on a day of 200,000, while onward sales counted 16 times (below). We took 48 to shorten a hostile gridlock, and did not measure that by itself |
| A part takes what all its juniors have, or nothing | Too small in 1 of 700 seeds. It now tries rank by rank |
| Leaving out legs over 2^47 | Such a senior lost its priority. The check now has sums of 128 bits |
| **A last check** over the whole set, which drops only juniors | Robbed fall from 102 to 17 of 200,000, and from 286 to 41 of 500,000 |
| **And in it, a search for the one junior** that is enough | From 24 to 1 of 200,000 |

**What we had wrong.** We expected the check to change a few trades of a good proposal. On a tight day it starts an avalanche: serving one senior passes an overdraft on, and that one another. Of 200,000 mixed trades the proposal has 89% of the value, and the first check leaves under 40%.
So on such a day most settles in the circle pass, where rank is not enforced, and the last check matters more than we thought. A `top` trade there settles only three points more often than a `normal` one.

We then tried to damp the avalanche, by counting a dropped trade's onward sales against dropping it. On four days of 200,000, that made everybody worse off:

| An onward sale counts as | Value settled | Of `top` priority | Steps |
|---|---|---|---|
| 16 times the trade | 89.8 to 90.1% | 91.5 to 91.9% | 300 to 350 million |
| 2 times | 90.1 to 90.7% | 91.5 to 92.2% | 360 to 400 million |
| **Nothing** | 90.6 to 91.2% | 91.9 to 92.5% | 470 to 520 million |

## The passes

| Tried | Result |
|---|---|
| One circle pass | 47% of the day of 500, since the check after it broke up circles again |
| **Up to three** | 58%, and a tenth of a point on large days. Eight gain nothing more |
| **Stopping after one that finds under a 64th of the units** | A hostile gridlock gets three passes in place of seven |
| A proposal that ignores rank, for the ranked passes | From 2.5 points less to 2.5 more, by the day |
| Three times the steps for the circle pass's search | Nothing: it has converged |
| Letting a ranked search skip the debits that it has dropped | Nothing |

One member's gridlock of 740,000 units, with all priorities, parts and groups, took some 4,000 steps a unit for its first three passes, and so minutes. Blocks stay within their budget, but other dated trades wait: that is [bug 287](bugs/bug-287-netting-waits-for-a-hostile-night.md).

## Slices

A prototype ran the search by value on each 32,768 trades of the set, in up to four sweeps. We built something simpler: start with a unit, and add a credit for each position that is overdrawn. On days of up to a million trades, no piece had over 225.

## Pausing

The decision is plain code on a goroutine that runs only while its caller waits. To store a search's state in checkpoints would have fixed every detail of it in the format. A node that loads one takes the steps again instead.
A step took about 20 ns among 20,000 units and 40 among 200,000, on a busy machine, so beyond 65,536 units each counts twice.

## Tests

`TestThePassesKeepTheirRulesWhateverIsProposed` judges each pass afresh from its result, with empty, random, take-all and real proposals, and with bounds that are reached at once. `-problems 60000` passes. `TestANightEndsTheSameAtEveryBudgetAndSliceSize` restores the ledger or undoes a block between any two of a run's blocks.
