# A model-run review of the night

A model that wrote none of them read `f178c8d3` and `3d3507b0` (knots), `e2fdd914` and `b0d68d99` (a return in a night), and `68fcf0b8` (transfers that go ahead). It looked for wrong answers, and for results that could differ between nodes. It found neither, and one lesser fault: [bug 985](bugs/bug-985-a-former-relay-stayed-below-a-night.md).

## A node that opens below its stored height

This was read, and not run, but for the restart of all below.

| Could it… | Why not |
|---|---|
| answer a read, or say "unknown ref"? | Those need `isSure`, which goes by the validator's nonce and final height. It already allows for an old disk. |
| vote wrongly? | It judges a block only once it has executed the parent. |
| give a wrong receipt or checkpoint? | It gives only what is final, and a checkpoint that a final block vouches for. |
| lose a stored block? | Opening cuts nothing off. `Append` compares a block that it has again, and the kept descendants go by the store's height. No test cuts the power twice, and pruning was not followed through. |
| keep blocks from its peers? | It offers them up to the store's height. |

Two new tests show that the executor and the replay of stored blocks call `Resume`. Each fails with its call taken out. The second has no peer.

## Knots

A plan and its steps must not depend on where a decision began. We followed what a batch leaves in the set (cursor, tiers, trail, overdrafts, tills), the meter's free first part, what a checkpoint has of a run, and what forks share, and found no dependence. We added no test. We did not read the search itself, nor try a resumed decision after a circle too large to book.

## Transfers that go ahead

`TestATransferThatGoesOnBeforeItsTurnChangesNoEnding` drew no repos or payouts. Half of its seeds now have repos, repayments, and coupons beside waiting sales. 1,000 seeds of that kind ended as on an idle ledger at three budgets. So did 1,000 with no day's end, where every coupon was refused for its record time: that was our first attempt. The test compares endings, and not the claims' amounts. It has no sweeps.

## Real processes

One run on four validators and three cores of a crowded machine: `night`, with 200,000 dated trades and 200 immediate rows a second. One validator was killed 2.5 s into the night and started 2.5 s later. All four were killed 11 s into it, and started a second later. We did not check that either kill fell within the decision.

Each opened at height 105 with 113 stored, and replayed the rest in 5 to 8 s. The chain confirmed again 13.7 s after the restart. All 225,000 rows had their answers, with no violation, and the audit had 28 promises kept and none broken.
