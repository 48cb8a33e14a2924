# Bug 738: with shared cash, a coupon named no client

**How it showed.** Two clients shared a cash account. Their coupons were two equal entries in it, in `statement`, `export` and `camt.054`.

**Cause.** A row of cash put the cash account in the place of the securities account.

**Fix.** It has both, for coupons, repayments, claims and trades alike. A statement's file is verified by drawing it up again, so one without the field verifies too.

**Cost.** Release 0.2 can't verify a new statement that has shared cash.

**Test.** `TestSharedCashNamesTheClientsAccount`, `TestTheLedgerSaysInWhichAccountTheCashMoves`.
