# Bug 488: a limited user was told that its settled trade was open

**Found by.** An independent model-run test of the clients.

**How it showed.** Once the ledger had forgotten the ref, `status` gave the first step, with status 0.

**Cause.** The search for the ending stopped at another account's withheld outcome, and dropped that error.

**Fix.** It reads on past what is withheld. If it then finds no ending, and the nodes do not call the trade open, it gives `ErrSomeAccounts`.

**Cost.** None.

**Test.** `TestALimitedUserGetsTheEndingOfAForgottenTrade`.
