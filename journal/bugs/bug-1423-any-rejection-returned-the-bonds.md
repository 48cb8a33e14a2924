# Bug 1423: a rejection that meant "duplicate" or "not received" returned the bonds

**Found by** independent model-run tests of the connectors and of the public interfaces.

**How it showed.** A second copy was rejected with `NARR` or `DUPLICATE`, or an enquiry with `AG09`. The bonds went back, and the first copy was then paid.

**Cause.** The agent knew ten codes for duplicates, and took every other reason as final.

**Fix.** It knows the final reasons instead, and leaves any other rejection in the inbox, even one with no reason. It takes a rejected message out of the outbox. A system with reasons of its own now needs `--final-reasons`.

**Test.** `TestOnlyAClearAndFinalAnswerDecides`, `TestARejectedMessageLeavesTheOutboxBeforeTheBondsGoBack` and `TestEachDealIsPaidOnceAndItsBondsFollowTheMoney`.
