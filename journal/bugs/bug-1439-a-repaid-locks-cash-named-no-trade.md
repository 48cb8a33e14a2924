# Bug 1439: the cash of a paid lock whose bond was repaid named no trade

**Found by** an independent model-run test of the connectors.

**How it showed.** The buyer's gateway said that the trade was cancelled. The principal then came as interest, in messages that named no trade.

**Cause.** Only a claim that had a step was announced, and this one settles at once.

**Fix.** It is announced by a `sese.032` with `TRAN` and a link to the trade, as when a repayment transforms a repo, and entered as `REDM`. The status says which side the lock has ended for. Its code is still `Canc` with `CORP`, since no bonds settle.

**Test.** `TestThePrincipalOfALockedBondIsAnnouncedWithItsTrade`.
