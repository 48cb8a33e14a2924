# Bug 478: three leaks of what only a member may know

**Found by** an independent model-run test of authority and keys.

**How it showed.** False signatures drew rejections that quoted a user's rights. A user of the account `A` read the pledges of `A~pledge`. Any member could measure two others' pending `take` against a user's limit.

**Cause.** The better error for an unknown key came from the whole check of authority. A pledge account was cut at its first sign, not its last. Every member has a stake in an `END_PLEDGE`.

**Fix.** Before signatures are found right, a caller is told only who is no member. A pledge account is cut at its last sign. From version 3, only a taker's own request is judged by the `END_PLEDGE` that it names.

**Cost.** Nothing.

**Test.** `TestFalseSignaturesLearnNothingOfAUsersRights`, `TestAPledgeAccountGoesOnlyWithItsOwnSource`, and the script `users-debts`.
