# Bug 696: a respelt ref of a second key paid again

**Found by** an independent model-run test of the fix of bug 647.

**How it showed.** In a file with two keys, the second member's `0043` settled again as `43`.

**Cause.** `submit` searched only the first key's history.

**Fix.** It searches that of each sender that has such refs.

**Cost.** Up to 5 s for each.

**Today.** The search for other spellings is gone: [a ref that could be respelt is refused](../exact-refs.md).

**Test.** `TestAFileWhoseRefsWereRespeltIsNotPaidAgain`, `TestOfANameAndItsRespellingAtMostOnePasses`, `TestEveryColumnWithARefIsCheckedAsTheFileIsRead`.
