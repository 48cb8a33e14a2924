# Bug 489: the Go client panicked for a limited user

**Found by.** An independent model-run test of the clients.

**How it showed.** After `set-stake`, `status REF` and `approve` died for a user with `--accounts`.

**Cause.** `Reprove` read the height of a withheld outcome, which has no receipt.

**Fix.** It skips those. If the wanted outcome is itself withheld, it gives `ErrSomeAccounts`.

**Cost.** None.

**Test.** `TestALimitedUsersReceiptIsProvenAgainAfterAChangeOfTheTable`.
