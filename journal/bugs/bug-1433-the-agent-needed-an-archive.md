# Bug 1433: an agent hung without an archive

**Found by** independent model-run tests of recovery and of the public interfaces.

**How it showed.** After a restart that lost the archives, it never worked again. Started again with a payment of a day ago, it never delivered.

**Cause.** After any restart it read its history from the first outcome. And at every start it asked for the old receipt of each `START_PAYMENT`.

**Fix.** [Its log](../agents-log.md) has the locks that have ended, so it goes back only to where the chains part. A lock that the history shows as being paid is not started again. It still needs an archive if a restart goes back to before its log began, and says so.

**Test.** `TestAfterARestartTheAgentNeedsNoOlderHistory` and `TestAStartedPaymentNeedsNoOldReceipt`.
