# Bug 418: funded trades waited for a stranger's backlog

**Found by** independent model-run tests of the ledger's rules and of execution.

**How it showed.** Two sales that allowed parts were 26 s late, and a trade that one side had asked to cancel 28 s.

**Cause.** Netting may keep a part's legs beside the trade itself, so such legs counted twice. And the answer to a waiting `CANCEL` had no way to carry the due time.

**Fix.** Only trades that are due sooner count twice, since no others can be netted before it. The answer has its trade's time.

**Cost.** Protocol version 3.

**Test.** The ledger's script `bug-418`.
