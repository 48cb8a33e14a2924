# Bug 65: one operator could undo its own removal

**Found by.** The review of the ledger's rules.

**How it showed.** The operator handed in first a copy of the amendment with its own approval, and then revoked its key in favour of the same key. The copy was retracted, and the original was refused as a replay.
Getting a new key into the table first did the same.

**Cause.** Approvals don't sign each other. One withdrawn approval took the whole amendment with it, and its serial stayed used.

**Fix.** The approvals of [all copies add up](../../docs/specification/governance.md#rules). A revocation, or a change of an operator's key, strikes only that operator's approval. An amendment that is left with too few can be sent again under its serial.
A member can't take a key that it has had, so an operator that revokes its key has no say until its new key is in the table, which takes one of its tries.
The first fix counted what was left against the epoch's threshold. So one operator could still undo an amendment that waited behind a list with another threshold. Now that list's threshold counts.

**Cost.** A copy of a waiting amendment is `settled`, and no longer refused. A proposed change is proposed afresh when one of its amendments gains or loses an approval, which one operator can bring about twice for each amendment and each of its tries.

**Test.** `TestOneOperatorCannotUndoWhatEnoughOthersApproved`, `TestOneOperatorCannotUndoWhatWaitsBehindANewThreshold`, `TestAKeyNeverComesBack`, `TestApprovalsAgreeWithTheNaiveLedger`
