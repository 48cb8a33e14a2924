# Bug 472: the operators could be locked out for good

**Found by** an independent model-run test of authority and keys.

**How it showed.** After two of three operators had had their keys restored, nobody could amend. Nor could anybody once a waiting list came into force with a revoked key.

**Cause.** A restoration left the lost key in the table. A revocation looked at the present and the started list, and not at waiting ones.

**Fix.** From version 3 a revocation retracts any waiting list that needs the key, and a restoration any that names its subject. An operator whose key in the table is an earlier one no longer counts among those that a revocation must leave. `restore-key` goes on to `set-operators`; through a draft, `cosign` writes that amendment's draft and fails until it is accepted.

That left the second step to the operators' care. The ledger can't take it itself, since leaves accept only the operators' own signatures. So version 3 turns the order round: a list may name the key of a notice that has run out, and an operator's key is restored only once that list has started. A restoration then always leaves the table whole. A notice also retracts any waiting list that needs the lost key. If notices or revocations show that the table has lost too many keys already, keys are restored without a list, so that members still get their assets back.

An amendment that carries the restoration's signatures was weighed, and not built. It fails if a user has signed for an operator, since leaves know no users' keys.

**What must stay.** If more of the table's keys are lost at one time than its threshold can spare, nobody can amend. Leaves and verifiers know the operators only by those keys, so any other way in would be one for a thief too. Version 2 keeps its old order.

**Cost.** Restoring an operator's key makes an epoch, and waits for it to start. So validators that block every change also delay that restoration.

**Test.** `TestAListNeverComesIntoForceThatNeedsARevokedKey`, `TestRestorationsAloneKeepTheOperatorsAbleToAmend`, `TestAnObjectionToAKeyThatIsInTheTableLocksNobodyOut`, `TestAMemberGetsItsKeyBackThoughTheTableHasLostTooMany`, `TestTheDraftOfAnOperatorsRestorationWaitsForTheTable`, and `TestOperatorsCanAlwaysAmendAndNoEndedDraftTakesEffect`, whose flag `-series` gives the number of seeds. It assumes that no key is lost which the table can't do without, and counts a restored key as held.
