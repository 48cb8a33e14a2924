# Bug 634: an amendment under a voided ref seemed undecided

**Found by** an independent model-run reading of the fix of bug 471, and then shown by a test.

**How it showed.** An operator voided an upgrade too late, and ran `upgrade` again. Each time it was told that this might still be accepted, and to run it again.

**Cause.** `sendAmendment` took `ref already used`, which is a proof, for a lack of an answer.

**Fix.** It now says that the amendment has been accepted already, or must be made anew. The status is still 1, since this copy has no receipt. The command that had worked gets its first receipt, as before.

**Cost.** None.

**Test.** `TestAnUpgradeThatIsRunAgainAfterAVoidIsToldWhatHappened`.
