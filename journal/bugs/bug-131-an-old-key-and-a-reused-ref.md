# Bug 131: archives rejected a settled payment, once a new key had used its ref again

**Found by.** A tester of the core, on real processes.

**How it showed.** A member paid, replaced its key, and after the window used the ref for another payment. A retry of the first was then rejected by every archive: "the key has been replaced".

**Cause.** The archive asked whether the old key may read the ref's latest use, which the new key had signed. [Bug 29's fix](bug-29-rejected-after-a-step.md) had only one use in mind.

**Fix.** It asks about the use that has these terms. If none has, it reads the latest as before, so that a wrong guess takes as long.

**Test.** `TestAnArchiveRejectsNoSettledTransferWhoseRefANewKeyHasUsedAgain`
