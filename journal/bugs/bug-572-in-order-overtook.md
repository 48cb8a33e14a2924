# Bug 572: in a backlog, a file's lines lost their order

**Found by** an independent model-run test of the fix of bug 415, which caused it.

**How it showed.** With `--in-order`, a redemption overtook the transfer before it, and was short.

**Cause.** `submit` took `awaiting its turn` for the line's answer.

**Fix.** It waits for the next outcome, and stops if that doesn't come in time.

**Cost.** None.

**Test.** `TestLinesInOrderWaitForOneThatAwaitsItsTurn`.
