# Bug 1429: an ACSC for another amount delivered the bonds

**Found by** an independent model-run test of the public interfaces.

**How it showed.** An `ACSC` that repeated EUR 1.00 delivered bonds that cost USD 100.00.

**Cause.** The agent read only the names and the status in an answer.

**Fix.** Each amount, currency, party and account that an answer repeats is compared with the copy of the order. If one differs, the file stays in the inbox. A second model-run test found three that this skipped, and which are now compared too: the control sum of the agent's own message beside a transaction's status, a BIC in any element but `BICFI`, and the `EndToEndId`.

**Test.** `TestOnlyAClearAndFinalAnswerDecides` and `TestEachDealIsPaidOnceAndItsBondsFollowTheMoney`.
