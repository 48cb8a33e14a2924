# Links, repos, pledges, cash and claims

**Problem.** A repo was two unrelated trades, whose closing leg settled after its opening was cancelled. A substitution's collateral left while its replacement waited. A taker moved on what was meant as a pledge. Cash had to lie in each client's account, and a seller that failed kept the buyer's coupon.

The aim was to add these without teaching the queues, netting or the agenda anything. Unless a figure is given, an option was judged by argument and not built.

| Feature | Not chosen | Chosen |
|---|---|---|
| Group | One trade with many legs. Holds, cancellations, quotas and listings would all need a second form | The trades stay apart. One *carrier* stands in a queue for all, and the others are parked |
| Link | Lists of refs that every member must repeat, or a named pool with a size | One `with` and one `after`. The ledger adds the link back |
| Repo | The opening writes a closing instruction, which needs a ref, room and signers of its own | One trade that turns round |
| Pledge | A blocked part of each position, which every debit, payout and statement must know of | An account whose name gives the taker. Any other kind that names it is malformed, so no rule can forget it |
| Withdrawal | An open request that the agent confirms or returns | A move to the agent's account, which it then withdraws or pays back |
| Proven total | Supplies in each day's books, rolled forward by the feed. An `ASSIGN` breaks that | An instruction whose receipt has the total |
| Claim | Take it from the seller's coupon. But a failing seller often holds no bonds | A payment that the ledger writes, `after` the coupon |

**The ledger can't say how a ref ended,** only that it was used. So a link to a trade that has ended is refused. At first so was an `after` whose target had settled, which a desk that sent both together met by chance.
To remember only the block in hand would still leave it to chance. The ledger now lists the trades that settled within 10 s of entering: one append for a transfer, about 10 bytes in a checkpoint, and an index that only a link brings up to date.

**Endings travel as notices.** One cancellation can end a chain of any length, and one coupon can wake any number of claims. The instruction leaves a notice, and the clock pays for the rest out of its budget.

## What we got wrong

- **A link was a way out of any trade.** At first a failed link ended all that it touched. A member could then link a trade of its own to one that it regretted, or to a repo's closing leg, and cancel. Rereading the promise that only both sides cancel found it. No test did, since the naive ledger had the same rule. A link that came later now only puts an agreed trade on hold.
- **A group that was covered at its admission** would have settled ahead of trades with priority. Its carrier now queues even then.
- **A repo in a repaid bond just ended.** The buyer kept the principal, and the seller the cash. Refusing repos that close after the maturity would miss early calls and bonds without terms. It now becomes two claims in a group, much as T2S transforms a trade. They are due at once, since the buyer's collateral has become cash that it can spend.
- **A claim had no bound.** An issuer that held all its own bond could declare any coupon at no cost, and empty the account of anyone who failed to deliver to it. A claim above both par and the price now waits for its payer's release. One at par can still be repeated each day that the trade fails.
- **Cancelling gave nothing,** said the rules for users. But to cancel a closing leg makes a loan a gift, so it now counts against the user's limits.
- **The pledge sign can overlap itself.** Bonds pledged from `A~pledge` could never be released, since the name was cut at the first sign.
- **Claims and the budget.** The clock numbers a claim, and instructions that are ahead of it number theirs first, so ties in a queue would differ. A claim counts as due on the record date, before any such trade. And a trade that is released just after the record time raises its own claim, or a backlog would cost its buyer the coupon.

## Costs

On the ledger alone, with three cores of a busy machine, by `benchmarks/settlement`.

| | With these rules | Without |
|---|---|---|
| A plain transfer among 3 million positions, ten runs each | 2.14 µs (1.69 to 2.56) | 2.11 µs (1.82 to 2.36), with their checks cut out of the same build |
| A night of 500,000, one run each | With 100,000 repos closing: 28 s of blocks, 12.2 µs a trade | With none: 28 s, 12.1 µs |

The first five runs alone said 9% more, and the next five, in another order, 7% less. A profile puts the checks at under 2% of a block's execution. No bond had terms, and no account shared its cash.

Matched transfers first cost 9 to 14% more, in three runs. An open trade had grown from 384 bytes to 408, which the allocator rounds up to 416, and a progress now holds two strings. The trade is back at 384 bytes. Later, in three runs each side by side on three busy cores, a matched transfer took 11.9 to 12.7 µs, against 13.7 to 14.1 before the register was begun. A plain one took 3.3 to 3.5, against 3.4 to 3.6. Other speed work has its part in that.
