# Bug 1921: clients took a statement of positions that a retired table had signed

**Found by** an independent model-run test of the desks, by reading. The tests reproduce it.

**How it showed.** After a change of the table, a node could answer `positions --proof`, `holders` or a gateway with a statement under the old keys, which may have been stolen since.

**Cause.** Books and feeds were checked against the newest table, and statements were not.

**Fix.** Both clients pass such a statement over, and ask again.

**Cost.** After a change, even `--latest` waits for the next checkpoint.

**Tests.** `TestAStatementOfARetiredTableIsNotTaken`, and its like in `client.test.ts`.
