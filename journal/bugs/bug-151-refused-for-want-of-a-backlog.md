# Bug 151: a due trade is refused for want of one that is left in another member's backlog

**Found by.** A review of the fix for [bug 143](bug-143-refused-for-a-held-back-trade.md).

**How it showed.** In a test, A's payment to B was behind A's backlog. B's payment to C, which needed it, ended as `short of cash`. A member's backlog should delay only its own trades.

**Cause.** A cycle doesn't look at the trades that it leaves behind, so it doesn't know what they would credit.

**Fix.** One rule for this bug and bugs 115, 149 and 150: the ledger does nothing for good that its backlog could have changed, and postpones the trade instead. See [the rules for a backlog](../../docs/specification/lifecycle.md#the-settlement-clock).
All dated and short trades are now indexed by the positions that they credit, so a cycle can search back from a short trade to its sources. A trade that is postponed gives up its turn. This replaced the three rules of bugs 143 and 158, which followed only the credits of trades that the cycle had in hand.
It also mends a case that those had left: a `top` trade that doesn't wait was refused for want of a payment that an earlier cycle had held back.

We judged the design by random days of up to 15 trades, played once with the standard limits and once with a cycle of 24 trades beside backlogs.

| Of 20,000 days, those on which | Before | After |
|---|---|---|
| a trade failed, though all settled with no backlog | 755 | 2 |
| a lesser trade had what a higher one got with no backlog | 96 | 8 |
| a stranger's trade was delayed | 67 | 1 |
| a due trade was never tried | 0 | 0 |

We read nine of the eleven that are left. In each, trades that nothing orders went in another order, or a trade settled that would have been refused, and that changed what a third could get. The stranger was delayed by the tiny limit on retries, which leaves no turn for each member.
The test found several faults in our first design. The worst released a held back trade just before the netting that would have completed the higher one.

At full size, 98,304 payments among 180 members fell due at once, with just the cash for their net sums. The times before are of one run, and those after of several on a machine that was busy to varying degrees.

| Accounts | With priority, waiting, hopeless | Refused before | After | With five times the limits | Longest block before | After |
|---|---|---|---|---|---|---|
| 180 | none | 2,194 | 0 | 0 | 0.13 s | 0.4 to 1.1 s |
| 24,576 | none | 29,476 | 0 | 0 | 0.14 s | 0.6 to 1.2 s |
| 24,576 | 10%, 55%, none | 11,707 | 0 | 0 | 0.18 s | 0.7 to 1.3 s |
| 24,576 | 30%, 76%, 30% | 5,304 | 7 | 0 | 0.35 s | 1.1 to 2.1 s |
| 180 | 30%, 76%, 30% | 4,310 | 2,756 | 5,250 | 0.38 s | 0.7 to 1.4 s |

The seven were [bug 220](bug-220-refused-after-a-search-was-cut-short.md). In the last row, netting itself misses the set among the hopeless payments.

Random gridlocks with tiny limits then showed postponed trades that waited for each other, or for room that no cycle had: 8 of 1,500 had not cleared after 600 blocks. A stricter rule on whom a trade waits for left 14 of 4,000.
So a trade also stops waiting for its sources after 64 turns, once the due backlog has been over for 128 s. All of 2,500 now clear within 246 blocks. The price is that a source which waits longer than that for a retry, and finds no room in netting, comes too late.
That bound has since given way to [one for both rules](bug-185-a-large-day-jams.md).

One limit can't be removed. If a member feeds its backlog for ever, a trade that depends on it is either held up for ever or decided without it. We decide it after 2,048 blocks.

On four real validators, with A's payment behind 26,000 others, B's payment to C and C's to D settled too.

**Cost.** A cycle in a backlog takes at least about three times as long, as the table shows. Entering a dated trade takes about a quarter longer, and each dated or short trade takes 32 to 120 bytes more, apart from the trees' spare room.
A trade that will fail anyway may be refused later, and one with priority may settle where it would have been refused. A search that is cut short can delay a stranger, which is [bug 169](bug-169-too-many-sources-to-search.md). The snapshot has four more fields, and all nodes must have the same rules.

**Today.** Nothing is postponed or held back any more: [the settlement clock](../settlement-clock.md) decides in one order, and a backlog only delays it.

**Test.** `TestEveryTradeEndsAsInTheNaiveLedgerAtEveryBudget`.
