# Bug 1377: hostile members delay other trades for longer than in version 3

**Known issue.** No ending changes. The last check found that `docs/security.md` had been reworded twice, and that no bug listed either.

| Ten hostile members delay | `76608ced` promised | It now says |
|---|---|---|
| A funded trade | 2 s | 2 s, if its sender has up to 91 due in a block |
| Any other trade, during the day | 10 s | 30 s |

**The first is a real loss.** The old promise for *any number* of members rested on those 91 too, though only the journal said so. But the one for ten did not. We gave a stranger many funded payments that fall due with a hostile night, in blocks of 2 s. Each figure is one run, and is a count of blocks, so no machine changes it.

| The stranger has due | Ten members have | `76608ced` | `0ad748d0` |
|---|---|---|---|
| 1,400 | funded payments, or a gridlock, at midnight | 0 s | 0 s |
| 8,000 | funded payments at midnight | 2 s | **8 s** |
| 8,000 | a gridlock at midnight | 0 s | **6 s** |
| 8,000 | a gridlock during the day | 0 s | 0 s |

**Cause.** A backlog now begins with a part of a block's budget, which keeps transfers on time. So judging a night takes longer. [Bug 1087](bug-1087-a-funded-trade-waited-for-a-nights-judging.md) lets each member's share of 16,384 trades overtake in the night's first block, which among eleven is 1,489. The rest wait for the judging.

**Open.** We worked through letting a share overtake in each block of the judging, and did not build it, for two reasons.

- After the first block, an overtaking trade's credit would go behind later instructions on the agenda, so the night's run would miss it. Kept off the agenda, it would change which of the other trades are judged funded.
- It would not meet the promise. Equal shares of 1,489 take six blocks for 8,000 trades, and the promise allows two. Serving small members first would pass the test, but hostile members can be small too.

We also tried a wider look, of 131,072 trades in place of 16,384. The test then passes, since a share among eleven is 11,915. In one run of `BenchmarkHostile/ten-at-midnight/easy` the longest block of transfers took 1.06 s in place of 0.93, and the funded probes were 1.3 s late in place of 1.0. We did not keep it. It only moves the limit, and it would put up to 115,000 more settlements into the first block of every honest night, also after a stall, when transfers are meant to go first.

A cure must judge a trade only as its round comes, against the positions as they stood at the due time. That needs those positions in the checkpoint.

The second row is the price of netting all due trades at once: see [hostile-nights.md](../hostile-nights.md) and [bug 287](bug-287-netting-waits-for-a-hostile-night.md).

**Test.** `TestTenHostileMembersDelayAStrangersManyFundedPaymentsByAtMostTwoSeconds` is expected to fail. `BenchmarkHostile/ten/holds` shows the second row.
