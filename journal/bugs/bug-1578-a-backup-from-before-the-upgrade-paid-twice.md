# Bug 1578: a backup from before the upgrade paid twice

**Found by** an independent model-run test of the agent's log.

**How it showed.** An agent was set up from a backup of release 0.3, with the accounts of that time. It paid again for a lock that it had since paid for from another account.

**Cause.** `books.json` with no log was taken as proof that release 0.3 had run last, so each started lock was entered as ordered in those books.

**Fix.** That rule is gone. A started lock is looked for in the other system, as after any loss of the log. The cost: a payment that release 0.3 had started and not sent waits for its owner's `.unsent`, and `/health` names one that it had sent until the answer comes.

**Test.** `TestADirectoryOfTheLastReleaseGoesOn` and `TestEachDealIsPaidOnceAndItsBondsFollowTheMoney`.
