# Bug 1410: a draft that the buyer wrote was not reserved

**Found by** a model-run review of the old cases. That of [bug 501](bug-501-drafts-dead-from-the-start.md) had passed only because its command lacked `--cosigner-ref`.

**How it showed.** A member other than the sender wrote a draft online. It was always warned that "the sender signs under the instruction's ref". Once the ledger had forgotten a later ref of the sender's, the draft was turned away with `CHECK_HISTORY`, before its expiry. Nothing moved wrongly.

**Cause.** The command signed the reservation under the cosigner's ref too. But a reservation's only signer is its sender, so the client rejected it.

**Fix.** The reservation is signed without that ref.

**Test.** `TestADraftThatTheBuyerWritesLastsUntilItsExpiryToo`.
