# Bug 1824: A repeated void went by the first one's receipt

**Found by** an independent model-run test of the fix of bug 1460.

**How it showed.** The ledger had forgotten a void, and a trade that was signed jointly after that had settled. `void` then had status 0.

**Cause.** Both clients took the outcome of the first `VOID`, however old, for the ledger's present word.

**Fix.** They send a stand-in unless the `VOID` was signed after the call began.

**Cost.** A repeated void takes a block, and a repeated file leaves a `RESERVE` for each line. From 160 ms away, on four busy cores, a file of 200,000 took 146 s and its repeat 168 s.

**Test.** `TestARepeatedVoidAsksTheLedgerAnew`, and the TypeScript client's "a repeated void asks the ledger anew"
