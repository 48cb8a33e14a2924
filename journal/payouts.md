# Paying 100,000 holders

A coupon must pay all holders of record or none, without making a block late. No holder may block it, and no issuer use it to slow the chain.

## In one block, or in many

Paying in one block is the obvious way to be atomic, and 100,000 holders take only 75 ms in the ledger. But the issuer and the holders choose that number.
With no limit, a bond in four million accounts stops the chain for seconds. With a limit, one holder blocks the coupon by spreading its bonds over accounts. Hundreds of bonds also pay on one date.

So the atomic step has to be one that looks at no holder. If each part is rounded down, the parts add up to at most the coupon on the whole supply. The ledger now keeps
each asset's supply, takes that sum from the issuer, and pays it out at 16,384 holders a block. The price is that the issuer needs, for some seconds, up to a cent for each holder more than it ends up paying.
Rounding to nearest would have needed a pass to count first, and would pay a holder for splitting its position.

## Who held it

| Option | Verdict |
|---|---|
| An index of holders for each bond | Every transfer that starts or ends a position would pay for it, and it would about double the books. |
| Copy the holders at the record time | That is the unbounded step again. |
| Freeze the bond until all are paid | Refuses good transfers, for days if the payment date is later or the issuer is short. |
| **Save a position's quantity at its first change, and sweep the books for the rest** | A transfer pays one lookup in a small map for each write. One sweep serves all of an issuer's payouts that are ready. At first it served all issuers, and so one with millions of holders held up the rest. |

A repayment does freeze its bond, as a depository does at maturity, since a buyer after the record time would lose it for nothing.

At first a saved quantity stayed until it was paid. One unit, passed through 500,000 empty accounts, then left 500,000 of them, outside any quota, and each used up a payment's place in a block.
A saved quantity now goes as soon as its position holds that much again, and a saved zero also once the sweep has passed it. Saving no zeros at all would not do, since the sweep would then pay whoever bought after the record time.

## What could fail half way

A holder's quota and suspension are simply ignored. Overflow was harder, since a holder could park 2^63 − 1 in the account. Skipping that holder breaks "all or none", and checking first needs
the counting pass. Instead `FUND` keeps a currency's whole supply within one position's range, so the case can't arise.

A repayment without the holders' signatures lets an issuer take the bonds at any price. We added an operator's signature, since in a depository it is the operator who checks a corporate action against the bond's terms. One was [not enough](bugs/bug-34-repayment-below-the-threshold.md).

## When the authority ends

A payout's authority was checked when it came and when it was due, which its issuer may put centuries ahead. A review showed what that allows: a dismissed issuer's four coupons kept the bond's next issuer
from paying anything, and a repayment took every bond long after its approver had revoked the key.

| Option | Verdict |
|---|---|
| Bound how far ahead a payout may be due | A year of a frozen bond is little better than for ever, and it does nothing for a revoked key. |
| Let the operators cancel any payout | It needs a new instruction, and someone must know the refs, which only the issuer can list. |
| Check every payout in every block | Every block would pay for what happens once in years. |
| **Check them all when a key is revoked or an office changes** | Only operators can change an office, and a member can revoke 1,023 keys in its life. |

A suspension ends nothing, since it may be lifted within the hour. We then went through all else that waits in the ledger. Amendments and requests to cancel had the same fault. Notices and postdated refs do nothing by themselves.

## What the total gives away

A coupon of one cent for each `q` pays the sum of `h ÷ q` over all holdings `h`, each rounded down. Bisecting on `q` finds the largest holding.

| Option | Verdict |
|---|---|
| Leave the total out of the ending | The issuer reads it from its own account. |
| Don't give back what rounding leaves | It must go to someone, who then learns the same, or be destroyed, which takes cash from its agent's supply. |
| Refuse a rate that doesn't divide exactly | Real coupons are such rates: 21.25 for each 1,000 is 2.125 cents a unit. |
| Ration coupons, or set a least rate | Measuring gets slower or dearer, but what is left over still depends on the holdings. |
| **Say so in the documents** | It shows sizes and no names, and every holder gets a receipt of every try. |

This was reasoned, not measured. Only the attack was run.

## Figures

`go test ./internal/ledger -bench Coupon`: 100,000 holders among three million positions are paid in 7 blocks, of which the longest takes 19 ms. They are closing blocks, which no transfer's receipt waits for.

`scripts/coupon.sh DIR 7` runs seven real validators with a million other accounts and 3,000 transfers a second, while the issuer sends one coupon after another. The machine was shared and overloaded.

| | Ordinary p99 | Worst | Longest gap between blocks | From sending a coupon to its ending |
|---|---|---|---|---|
| No coupons | 2.24 s | 2.62 s | 2.08 s | |
| Five coupons in a row | 2.25 s | 2.40 s | 2.09 s | 10 to 18 s |

The rows are from two runs of the script. The first run's coupon never returned, because of [a bug](bugs.md), and the second's quiet half met a load average of 250 and had a p99 of 4.8 s.
