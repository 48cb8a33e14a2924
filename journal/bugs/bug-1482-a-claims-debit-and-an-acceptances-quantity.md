# Bug 1482: a claim between two clients has no debit, and an acceptance has only the rest

**Found by** an independent model-run test that used the product as its manual says.

**How it showed.** A market claim between two accounts of one member was announced and confirmed only to the one that was paid. And if 1,000 of 1,500 settled as a side entered, the acceptance ahead of that confirmation said 500.

**Cause.** `Report` spoke for one side of each outcome, and a claim has one outcome for both. The acceptance was made from the receipt, which counts the part as settled.

**Fix.** Such a claim is reported to both accounts. The debit's `AcctSvcrTxId` ends in `D`, since a back office books each id only once. The acceptance has what was open before the part.

**Cost.** That one `AcctSvcrTxId` is not a number.

**Tests.** `TestAClaimBetweenTwoClientsIsAnnouncedAndConfirmedToBoth` and `TestAnAcceptanceAheadOfTheFirstPartHasTheWholeTrade`.
