# Bug 1470: the approver of `unlock --unpaid` was not shown what it gives away

**Found by** an independent model-run test of users' rights.

**How it showed.** `approve` showed only the trade's ref, and its approval delivered 800 bonds unpaid.

**Cause.** It had its own list of the requests that name a trade.

**Fix.** It shows the trade for every request in [the table of effects](../effects.md), and says when a payment is waived.

**Cost.** None.

**Test.** `TestAnApproverIsShownTheTradeThatAnUnpaidUnlockGivesAway`, and `TestEveryKindHasAnEffectThatFitsItsFields` for new requests.
