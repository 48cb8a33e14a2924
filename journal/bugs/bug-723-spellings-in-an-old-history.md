# Bug 723: a respelt ref paid again through a node that was cut off

**Found by** an independent model-run test of the second fix of bug 647.

**How it showed.** `0042` had its receipt, but the desk's observer lacked that block. So `42` was sent, and settled too.

**Cause.** The search took a history of any age for the whole.

**Fix.** It first waits for a block of the present, and sends nothing without one.

**Cost.** A file with such refs takes up to a block longer, and needs `--exact-refs` in a stall or with a fast clock.

**Today.** The search for other spellings is gone: [a ref that could be respelt is refused](../exact-refs.md).

**Test.** `TestAFileWhoseRefsWereRespeltIsNotPaidAgain`, `TestOfANameAndItsRespellingAtMostOnePasses`.
