# Bug 1840: a stranger could measure a change of supply that awaited its turn

**Found by** an independent model-run test of access, by reading. A script of the ledger reproduced it.

**How it showed.** In a backlog, a user of an unrelated member sent a `RELEASE` of an issuer's `REDEEM`. It was `awaiting approval` only if the quantity was over that user's own limit. An `ISSUE`, a `FUND` and a `WITHDRAW` went the same way.

**Cause.** A request was judged by its target's terms, whoever sent it. Only `END_PLEDGE` had been excepted.

**Fix.** The rule `StrangersHaveNoStake`: a request about an instruction to which its sender is no party is judged as if that were not there. Versions up to 4 keep the fault.

**Test.** The last case of `TestScripts/users-debts`.
