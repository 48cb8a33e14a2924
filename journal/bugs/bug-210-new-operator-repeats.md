# Bug 210: a new operator who repeated an old amendment was told that it was no operator

**Found by.** A tester of the fix for [bug 192](bug-192-judged-by-the-epoch-that-it-made.md), which caused it, on real processes.

**How it showed.** A stake was set to 90 and back, and an operator was replaced. Setting it to 90 again failed with "member 4 is not an operator in epoch 4", and no word of `--again`. Nothing wrong was sent.

**Cause.** The command meant the first amendment, so it judged the signers by the epoch which that had amended.

**Fix.** If the signers don't do for an amendment that is in a handover, the command says that it has been made already, and how to repeat it.

**Cost.** None.

**Rerun.** The command and `cosign` both gave the serial for `--again`.

**Today.** The commands keep no serials or tries of their own. An amendment names the one before it, and has a ref.

**Test.** `TestANewOperatorIsToldWhatTheOldOnesHaveMade`.
