# Who may waive a debt, and how large a claim can be

**The problem.** Testing with users found two ways for value to move without its owner's authority. A user with a limit of USD 1 cancelled a repo's
closing leg, and so gave away 10,000 bonds. And an issuer declared USD 1,000 per 1 on a bond that only it held, so that the claim took the cash of a member that had failed to deliver 100.

**Requests about claims.** The first mend (`4cc6923d`) counted a `CANCEL` as giving the open claim's amount. But a request has its stake when it arrives, and a
clock that is behind may not have raised the claim by then. The request then had no stake, awaited its turn, and was carried out: a `RELEASE` too, and by a user without the account.
Judging it again at its turn would make its ending depend on the budget. So the target's ref decides alone. That costs an approval for each claim that a limited user releases or cancels,
and a user with only some accounts can't hold one. For the same reason a repo's `CANCEL` counts whether or not it has opened.

| Bound on a claim that needs no release | Verdict |
|---|---|
| The trade's amount (`4cc6923d`) | None at all. A seller's amount counts against no limit, and is never paid if the seller fails. |
| Par, for each claim (`4cc6923d`) | The issuer repeats the coupon, four at a time for 60 business days. |
| Par, for all of a trade's claims together | **Chosen.** The quantity is what the seller's limit has counted. It costs one number in a trade that has had claims. |
| Nothing: every claim starts on hold | Sound, but every ordinary coupon would need a person. |

**What that left.** A user who might sell 100 bonds could cost its firm 100 in cash, though it had no limit for cash. [Bug 475](bugs/bug-475-user-passes-its-limits.md) mended that. [Bug 282](bugs/bug-282-link-to-a-ref-taken-first.md) mended par for the yen, and holds that let a debt lapse.
