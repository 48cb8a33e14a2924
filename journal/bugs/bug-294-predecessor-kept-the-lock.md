# Bug 294: a restarted ledger node found its directory locked

**How it showed.** In the outside check, on full cores, a running validator was restarted, and its new ledger node ended since `ledger/lock` was in use. The next started 100 ms later.

**Cause.** The kernel kills a ledger node with its validator, but frees its memory before it closes its files. A validator is small, and can be back before that has ended.

**Fix.** A validator starts no ledger node while the directory is locked, for up to 10 s. It waits itself, since its watchdog would take a waiting child for hung.

**Cost.** If another program holds the lock, the error comes 10 s later.

**Test.** `TestALedgerNodeIsNotStartedUntilItsPredecessorHasGone`
