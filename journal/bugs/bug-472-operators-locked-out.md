# Bug 472: the operators could be locked out for good

**Found by** an independent model-run test of authority and keys.

**How it showed.** After two of three operators had had their keys restored, nobody could amend. Nor could anybody once a waiting list came into force with a revoked key.

**Cause.** A restoration left the lost key in the table. A revocation looked at the present and the started list, and not at waiting ones.

**Fix.** From version 3 a revocation retracts any waiting list that needs the key. `restore-key` goes on to `set-operators`; through a draft, `cosign` writes that amendment's draft and fails until it is accepted. Still open: the ledger doesn't force the second step, since leaves accept only the operators' own signatures of a list.

**Cost.** Restoring an operator's key makes an epoch.

**Test.** `TestAListNeverComesIntoForceThatNeedsARevokedKey`, `TestOperatorsWhoseKeysAreRestoredCanStillAmend`.
