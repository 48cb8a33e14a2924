# Bug 607: after a change of the table, an old key's repeat stays undecided

**Found by.** An independent model-run test of the clients.

**How it showed.** A replaced key, a revoked user or a reader of other accounts got no answer to a repeat, though a client with no key got the receipt.

**Cause.** Both clients let credible nodes stand in for the history only if there was no key at all.

**Fix.** They always note which nodes have shown a retired table's receipt, and take it from credible ones once the history has turned out to be unreadable. A history that was read, and lacks it, still outranks them.

**Cost.** None.

**Test.** `TestAReplacedKeyGetsARetiredTablesReceiptFromCredibleNodes`, and "a key that may not read the history" in `sdk/typescript/test/credible.test.ts`.
