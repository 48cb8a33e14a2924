# Bug 740: `verify` only warned of what can't be relied on

**How it showed.** A model-run review read it in the code, and the tests below reproduce it. A statement with a row that `verify` knew to be wrong, and any proof of a retired table, had exit status 0. With `--quiet` the warning was not even printed.

**The cause.** There were two statuses for three answers: genuine, false, and genuine but not to be relied on.

**The fix.** The third has status 4, and `--quiet` prints it. A proof that fails still makes the status 1.

A table used to count as retired after any handover. With a status at stake, every upgrade or new address would then have failed every auditor's script, though the very same keys and stakes were in force. So a table has retired only once a stake or a vote key has changed: `Verifier.InForceSince`.

**The cost.** After a change of stakes, a script that checks old receipts must accept status 4, or fetch them again.

`TestEveryKindOfProofOfARetiredTableHasItsOwnStatus`, `TestAStatementWithARowThatIsKnownToBeWrongHasItsOwnStatus`, `TestATableRetiresOnlyWhenAStakeOrAKeyChanges`.
