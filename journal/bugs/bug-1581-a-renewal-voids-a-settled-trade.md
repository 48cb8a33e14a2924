# Bug 1581: the renewal voided a trade that had settled

**Found by** an independent model-run test of the fix for bug 1488.

**How it showed.** A seller asked to cancel a matched sale, the buyer never agreed, and it settled. A restart undid all that. The renewal voided the sale's ref, so it could not be sent again.

**Cause.** One side's request was taken for an ending, and the rows of an export were not weighed.

**Fix.** A trade whose rows add up to its whole is not stopped. If the records don't show how a request to cancel ended, and the kept chain lacks the trade, the report gives a caution and no void.

**Cost.** If such a trade was in fact cancelled, and the desk has no receipt of that, it must act on the caution itself. We chose that since a hold can be lifted, and a void can't be taken back.

**Tests.** `TestADeskThatRenewsAndSendsAllAgainEndsWithTheBooksThatItWouldHaveHad` ("a vain request"), and `TestARequestToCancelWhoseEndIsUnknownVoidsNothing`.
