# Bug 67: a decoy hid the evidence against a validator that signed twice

**Found by.** The review of changes of stake, keys and versions.

**How it showed.** While an upgrade waited, every proof that the relays held failed in `tidewater convict`, with "the table is not known".

**Cause.** The culprit first signed twice in the name of the proposed change's electorate. Relays kept one proof for each validator, and took that one for a proof that would convict.

**Fix.** A proof whose change has no handover doesn't stand, so a later one replaces it. A relay reports one proof of each kind, so a decoy can't be repeated to fill its disk either.

**Test.** `TestADecoyDoesNotHideTheEvidenceThatConvicts`
