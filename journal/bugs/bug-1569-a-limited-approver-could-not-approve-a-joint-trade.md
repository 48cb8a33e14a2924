# Bug 1569: a user with only some accounts could not approve a jointly signed trade

**Found by** an independent model-run test of the fix of [bug 1455](bug-1455-a-repeat-called-an-ended-trade-open.md), which caused it.

**How it showed.** `approve T-1 --sender 11` failed for good once the firm had had any outcome on another account. So did such a user's repeated `cancel --target-sender`.

**Cause.** A step counts as the newest only by a status or by a whole history. A member that signs together with the sender has no ref to ask a status of, and a limited user's history is not whole.

**Fix.** The client then looks for the trade in the list of open trades, on which credible nodes agree. The step counts if the trade is listed with the same progress, and at the same stage: awaiting approval, its turn or a match, or past those. The TypeScript client has no such call: it confirms a step only for a ref that other terms have used.

**Cost.** One listing, only where the read failed before.

**Test.** `TestALimitedUserActsOnAJointTradeWhateverItsOtherAccountsDo`
