# Bug 126: a member's own hold was reported as the other side's

**Found by.** A tester of the clients and connectors, on real processes.

**How it showed.** A transfer between a member's own accounts, sent as `RECE` and on hold, was advised with `HldInd` false and the reason `PRCY`.

**Cause.** The gateway took the receiving side for the member's, but such a transfer is one instruction, whose hold is the delivering side's.

**Fix.** Both sides of such an instruction are the member's.

**Rerun.** The tester's hold is now advised with `PREA`.

**What the fix left.** Such a transfer's shortage was still the other side's: `CLAC` if it was sent as `RECE`, and `CMON` if as `DELI`. The reasons for shortages now go by the same sides as those for holds, and a rerun gave `LACK` and `MONY`.

**Test.** `TestAHoldOnATransferBetweenOwnAccountsIsTheOwnersOwn`, `TestAShortageOfATransferBetweenOwnAccountsIsTheOwnersOwn`
