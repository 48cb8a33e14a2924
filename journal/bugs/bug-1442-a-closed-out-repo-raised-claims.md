# Bug 1442: a repo that was closed out raised a market claim

**Found by** an independent model-run test of the ledger's rules.

**How it showed.** A member with 40,000 open trades was closed out. A coupon three blocks later raised a claim on its repo, and the counterparty paid that once the member was reinstated.

**Cause.** A close-out only counted a revocation. Its trades got their endings 4,096 in a block, off the settlement clock. Until then they were dead to some rules, and alive to claims, repayments, lapses and links.

**Fix.** In protocol version 5 [a close-out is a review on the clock](../close-out-as-a-review.md). Version 4 keeps the bug. It costs a backlog while a large member's trades end.

**Tests.** `TestTheSameHoldsOnADayOfDefaults`, and the script `close-outs` of `TestScripts`.
