# Bug 728: in a stall, a settled file with numeric refs gets no receipts

**Mended** by [refusing such refs](../exact-refs.md), which replaces all that follows. Its test is `TestASettledFileWithNumericRefsGetsItsReceiptsInAStall`.

**Found by** an independent model-run test of the fix of bug 723.

**How it shows.** `submit` of a file that has wholly settled says "nothing was sent", with status 1. Also, a line that was rejected stays noted, and blocks another numeric ref with its terms.

**Cause.** The search for other spellings waits for a block of the present before it sees that the history has every ref. A rejection removes no note.

**Fix.** None was tried. The fix of bug 723 stays, since that paid twice. It could wait only if a ref is missing from the history.

**Test.** `TestASettledFileWithNumericRefsGetsItsReceiptsInAStall` is expected to fail. The rejected line has none.
