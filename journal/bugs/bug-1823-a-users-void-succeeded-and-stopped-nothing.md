# Bug 1823: A user's void succeeded and stopped nothing

**Found by** an independent model-run test of the fix of bug 1460.

**How it showed.** A user with a prefix voided a ref outside it that her firm had cancelled. That had status 0, and a trade that she had signed jointly under the ref then settled.

**Cause.** The stand-in ended as `not permitted` both if it had done nothing and if it had worked but something may have entered. Nearby, a search that was partly withheld from a user passed if her own instruction had the ref, though the ledger had said that something may have entered.

**Fix.** A stand-in that does nothing is `not open`, and the void is then undecided, as it is for an unused ref. An approver's void of what awaits approval still works: [the decision](../joint-signatures.md) says how. A partly withheld search is undecided whenever the ledger has said so.

**Cost.** A change of protocol version 5. In it a user can't void a colleague's ref outside her prefix that has ended already. An approver's void takes one more block.

**Test.** `TestAUsersVoidFailsIfItCanStopNothing`, `TestAnApproversVoidOfWhatAwaitsApprovalStopsJointSignatures`, `TestALimitedUsersVoidOfAUsedRefPassesNoTradeThatIsWithheldFromHer`
