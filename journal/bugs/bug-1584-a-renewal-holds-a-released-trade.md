# Bug 1584: a later renewal held a trade that had since been released

**Found by** an independent model-run test of the fix for bug 1488.

**How it showed.** After a restart a desk sent a trade again on hold, and later released it. After a second restart the renewal held it again.

**Cause.** Only receipts that were given up were weighed.

**Fix.** The proven history is weighed too. A release after the last record lifts the hold, unless it repeats one that came before that hold.

**Cost.** None.

**Tests.** `TestADeskThatRenewsAndSendsAllAgainEndsWithTheBooksThatItWouldHaveHad` ("a second renewal").
