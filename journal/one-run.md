# One run that pauses

**The problem.** [Checked netting](checked-netting.md) decides on all due trades at once. On a hard night that takes half a minute, and a block has a second. Prototypes that did it in one block made 8 to 35 times as many transfers late. So the run must pause, while transfers go on, blocks are undone and nodes load checkpoints, and all nodes must still finish it in the same block.

Times below are single runs on a shared Xeon without AVX-512, with more work waiting than it had cores. They vary by a half. Seconds of lateness and shares of value are exact.

## Pausing

| Option | Verdict |
|---|---|
| Encode the search's own state | Argued, not built. Every change to a search would change the checkpoint, and undoing a block would need a log of it |
| Keep only the steps, and gather the input again after a checkpoint | Argued, not built. A revocation between the two gatherings would give nodes different inputs, and so a fork |
| **Keep a copy of the input, and the steps paid** | Chosen. The decision is a pure function that remembers how far it has got. An undone block only asks with a smaller number |

A node that loaded a checkpoint took the paid steps again in one block, until [bug 867](bugs/bug-867-a-returning-node-decides-again.md) was mended. That is up to half a minute on a hard night, and minutes on a hostile one. The guard against endless loops allows 20 s at first, and doubles that, so such a node may be replaced before it gets through. One that only skips ahead keeps its decision, if the input is the same.

The copy has balances as of the clock's time, and not what later transfers have left. So the search is the same at any budget. Those transfers leave enough for all due trades, and each slice is checked against the real positions anyway.

Due trades join no queue until the run is over, which saves filing all those that settle. We first numbered the positions in a tree, since that undoes itself. That was over a third of the copying, so it is now a table that checks its entries against a list.

Slices have 8,192 trades, and not 32,768, so that one fits into a block with instructions. A slice starts only if it fits, or is a closing block's first work.

## A trade that is stopped midway

A revocation acts in its own block, and so does a request with no room to wait. Only to discard the rest of the set would have strangers' circles refused, if they don't wait. To drop just what depends on that trade can empty a tight set. So the run begins again.

Then a member with many keys could stop the clock for good. We meant to blame the member of the trade that fails, but a counterparty can cause that failure, and have its victim left out. So a strike goes to whoever has revoked or overtaken during a discarded run, and three leave its trades out of that moment's netting.

## A deep book

Two million short trades can't be netted every two seconds, so version 3's search from the fresh trades stays, and so do its sweeps. The question was how such a partial run stays fair.

| Option | Verdict |
|---|---|
| Leave out whatever a queued trade outside outranks | Argued. On the next day all of a deep book outranks the new trades, and its hopeless ones would block every circle |
| The same, if the candidates' credits would cover that senior | Argued. Hopeless candidates' credits count too, so little is gained |
| **Decide, look at the queues that the set really credits, and decide again with any senior there** | Chosen. Being found is a miss, so rests bound the work |

At first any 32,768 fresh trades had the book netted whole. Ten members could have caused that in every cycle, so it now takes four times as many.

`BenchmarkDeepBook`, with two million trades. Each cell has milliseconds for an idle pair of blocks, in version 3 and then in version 4:

| | Hopeless | Tangled |
|---|---|---|
| At first | 67, 97 | 42, 65 |
| With the table of positions | | 35, 44 |
| With hopeless units dropped before the search, and other changes to that | 62, 49 | 38, 41; again 50, 45 |

## Real processes

Four validators and their desks on four cores, in turn with `76608ced`. No run had a wrong ending.

| | `76608ced` | Version 4 |
|---|---|---|
| `night` with `--rate 1000`: late rows | 356; 194 | 116; 191 |
| There, the last of 500,000 ends after | 30.6; 23.1 s | 19.1; 22.3 s |
| `deep-book` at `--scale 0.25`: late rows | none | none |

The first night of version 4 had the check before its tuning. These are too few runs to call it faster.

## Hostile members

By its count of work, a block overruns its budget only by one step, or by one slice of up to 131,072 trades. In `BenchmarkWorstBlock`, with the spare room full:

| Day | Longest block, for one member and ten | The clock is behind by |
|---|---|---|
| Circles of the largest slice | 0.6 s, 0.9 s | 34 s, 54 s |
| Circles too large to settle | 0.7 s, 0.9 s | 30 s, 80 s |
| Seniors outside each partial run | 1.0 s, 1.2 s | 46 s, 96 s |
| A gridlock with priorities, parts and groups | 2.0 s; ten's had not ended after ten minutes | 250 s |

**What got worse.** A hard gridlock now costs more steps, and groups are netted. So trades that need netting wait longer for it, though funded ones don't. `BenchmarkHostile` has how late a stranger's circle is, in version 3 and then in version 4:

| | One member | Ten |
|---|---|---|
| A gridlock | 0, 4 s | 8, 20 s |
| A stream of those | 0, 4 s | 6, 18 s |
| A gridlock of groups | 0, 0 s | 0, 46 s |
| Parts that pass to and fro | 0, 0 s | 8, 2 s |

That is [bug 287](bugs/bug-287-netting-waits-for-a-hostile-night.md). Trades that share no position could be decided apart, the small sets first.
