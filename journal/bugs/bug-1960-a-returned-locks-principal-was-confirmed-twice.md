# Bug 1960: the gateway confirmed the principal of a returned lock twice

**Found by** two independent model-run tests, of the core and of the connectors. The fixes of bugs 1439 and 1482 caused it together. No release had it.

**How it showed.** A locked bond was repaid, and the lock then returned. The seller's gateway confirmed two credits of the principal, under different ids. The ledger's books and the cash messages were right.

**Cause.** Such a claim is between two of the seller's accounts, and so is reported to each. To announce it, each of those two reports began the whole report again.

**Fix.** Each side announces and confirms only itself.

**Test.** `TestThePrincipalOfAReturnedLockIsConfirmedOnceToEachAccount`
