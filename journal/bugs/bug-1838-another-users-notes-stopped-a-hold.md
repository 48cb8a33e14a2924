# Bug 1838: after a restart, another user's notes stopped a hold

**Found by** an independent model-run test of the fix of [bug 1488](bug-1488-a-file-sent-again-pays-twice.md), which caused it.

**How it showed.** Two Unix users shared `handovers.json`, and the first had had a refusal. After a restart every command of the second failed with "permission denied", and named no step.

**Cause.** The notes are private to their maker, and every kind but `VOID` needed them.

**Fix.** A hold or a cancellation goes ahead if the notes can't be read, since it pays nothing and can't wait. Anything else may be what the other user was refused, so it is still not sent. The error now says whom to ask, and not to delete the file, and the manual says so beforehand. We didn't make the file readable by all, since it has a member's refs and why they failed.

**Test.** The end of `TestADeskThatKeepsNoReceiptsPaysNothingTwiceIfItSendsAllAgain`.
