# Bug 1500: an issuer read each account's holding, by making up page tokens

**Found by** an independent model-run test of rights and privacy.

**How it showed.** An issuer may know only each member's sum. It sent tokens that began at a custodian's account 0, 1, 2 and so on, and the differences were the accounts' holdings. A user with only some accounts could likewise tell which assets the others held.

**Cause.** A token named a position inside a member's book, and a page of holders began and ended there.

**Fix.** A page of holders begins and ends between members, whatever its token says, and a sum that needs several rows fills them. A page of positions leaves out what its reader may not see before it counts, so its token names one of the reader's own. We didn't seal tokens with a node's key, since honest ones would still have split a member's sum.

**Cost.** A page may read one member's whole book. It still lets execution go on after each 8,192 positions.

**Tests.** `TestNoTokenOrPageTellsAnIssuerOfOneAccount` and `TestNoTokenTellsAUserOfAnotherAccountsPositions`.
