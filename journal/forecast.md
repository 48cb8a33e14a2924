# Who works out a forecast

**Problem.** A custodian's purchase waited for cash, and nothing had told it so beforehand. Coupons were invisible to holders.

**At the desk or at the node?** The first plan was the desk's, from `positions` and `trades`. It fails on three facts. The two listings are of different heights, and a busy member's never coincide, so a trade would count twice or not at all. Holdings at a record time that has passed are only in the payout's own register. And the console would need the rules again in JavaScript.
So a node reads its final layer, and desks take it as any other listing, on the word of credible nodes. The price is a pass over the member's book for each page, in a queue of its own.

**What the random test found.** It compares each closing balance of 13 days with the forecast, for 250 random books. It found one wrong guess: a transfer that only one side has signed raises no market claim. We first blamed the day on which it was first due. A trade in a bond that a repayment has frozen is a fail, and is dropped.

**Figures.** A million open trades, two validators, ten cores that were 80% busy with other work, three runs:

| The member has | Time | The command's memory |
|---|---|---|
| one cash account | 1.1 to 2.3 s | 51 MB |
| 38,392 rows over 20,000 accounts, in five pages | 9.0 to 10.7 s | 102 MB |

**Next.** Each page reads the whole book again, and a listing lasts 32 s. To keep the sums between pages would end that limit, at the cost of a node's memory for each caller.

**On a running network** of four validators with days of 20 s, with 3,000 random trades and repos and a coupon, all 15 forecast closing balances of three members equalled those of their proven statements. That was one run.
