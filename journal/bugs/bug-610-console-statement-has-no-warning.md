# Bug 610: the console gives no warning for a retired table's statement

**Found by.** An independent model-run test of the clients.

**How it showed.** `verify` warned that the signers had retired, and the console did not. For an authorisation it also left out the approvers, and called a user a version of its member's key.

**Cause.** The fix of bug 539 covered only receipts, and a verified statement did not say which table had proved it.

**Fix.** A statement has its `electorate`, and gets the same warning. An authorisation names its users and its approvers.

**Cost.** None.

**Test.** "follows a change of the table" and "names its user and its approver" in `sdk/typescript/test/console.browser.ts`.
