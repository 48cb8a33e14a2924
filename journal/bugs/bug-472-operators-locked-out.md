# Bug 472: the operators could be locked out for good

**Found by** an independent model-run test of authority and keys.

**How it showed.** After two of three operators had had their keys restored, nobody could amend. Nor could anybody once a waiting list came into force with a revoked key.

**Cause.** A restoration left the lost key in the table. A revocation looked at the present and the started list, and not at waiting ones.

**Fix.** From version 3 a revocation retracts any waiting list that needs the key, and a restoration any that names its subject. An operator whose key in the table is an earlier one no longer counts among those that a revocation must leave. `restore-key` goes on to `set-operators`; through a draft, `cosign` writes that amendment's draft and fails until it is accepted.

**Still open.** The ledger doesn't force that second step, so a key counts as lost until it is taken. It can't take the step itself, since leaves accept only the operators' own signatures of a list. Refusing to restore an operator's key before the list was considered, and not built: a network that is locked already could then not even give the member its assets back. A full fix is an amendment that carries the restoration's signatures, which every verifier of handovers would have to learn.

**Cost.** Restoring an operator's key makes an epoch.

**Test.** `TestAListNeverComesIntoForceThatNeedsARevokedKey`, `TestARestoredKeyCountsAsLostUntilItIsInTheTable`, `TestOperatorsWhoseKeysAreRestoredCanStillAmend`, and `TestOperatorsCanAlwaysAmendAndNoEndedDraftTakesEffect`, whose flag `-series` gives the number of seeds. It passed with 10,000, and failed in 2 of 60 before the rules on restored keys. It assumes that no key is lost which the table can't do without. `TestRestorationsAloneKeepTheOperatorsAbleToAmend` is expected to fail.
