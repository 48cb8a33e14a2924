# Bug 1378: a client that learnt of a confirmed restart took its relays for failed

**Found by** the last check. After a restart from a bucket, new Go clients sent old refs again. In their first 1.5 s, 31 ended as undecided, with "no node in reach keeps history that far back (1 were asked)", though the archive was serving. No answer was wrong, and a later try got the receipt.

**Cause.** Those clients had the restart's id, and no file of handovers. So every relay refused their first call, which named no restart. Each then counted as failed, and so as out of reach, for up to a second.

**Fix.** If the client has gained a restart during a call that is refused so, that is no failure of the relay's.

**Test.** `TestAClientThatLearnsAConfirmedRestartBlamesNoRelay`.
