# Bug 966: a PIN file that had once been corrected could spend a token's last try

**Found by** a [model-run review](../review-of-reviewers-fixes.md) of [bug 756](bug-756-the-last-try-of-a-pin.md), by reading.

**How it showed.** A PIN was refused, and its file corrected. Later the token's PIN changed again, and other jobs left one try. This file still counted as changed since its refusal, so it would have locked the token.

**Fix.** A login that works removes the note of the refusal.

**Test.** `TestAChangedPINIsReadFromItsFile`.
