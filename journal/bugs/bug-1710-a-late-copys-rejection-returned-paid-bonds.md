# Bug 1710: a late copy's rejection returned paid bonds

**Found by** an independent model-run test of the agent's log, as a lead. The agent's property then showed it.

**How it showed.** A link's second copy of an order is rejected with `TM01` or `DT01`, and the bonds go back, although the first copy is paid.

**Cause.** Both reasons counted as final. A system may check the cut-off and the date before it looks for duplicates, and a later copy can fail where the first has passed.

**Fix.** They count only if `--final-reasons` lists them. `AM04` stays final: funds are checked when an order is to be settled, so a system that says it of a second copy doesn't refuse duplicates, and would pay both if it could. No answer makes a link that repeats orders safe with such a system. This is reasoned, and was tried on no real payment system.

**Test.** `TestOnlyAClearAndFinalAnswerDecides` and `TestEachDealIsPaidOnceAndItsBondsFollowTheMoney`.
