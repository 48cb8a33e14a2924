# Bug 194: an upgrade that stood was called undone

**Found by.** A tester of the fix for [bug 166](bug-166-amendment-run-again.md), which caused it, on real processes.

**How it showed.** One upgrade set a parameter, and a second set another. The first command, run again, failed with the advice to repeat it, though its value was still in force. The tester also found that `replace-key` printed the table's key as a list of decimal bytes.

**Cause.** An upgrade has every parameter, and the check compared them all.

**Fix.** `upgrade` compares only what its flags ask for. `cosign` still compares all, since a cosigner is shown and signs them all. `replace-key` prints the key in hexadecimal.

**Rerun.** The first upgrade got its receipt, and succeeded.

**Today.** The commands keep no serials or tries of their own. An amendment names the one before it, and has a ref.

**Test.** `TestAnOperatorThatReplacesItsKeyTwiceCanStillReplaceItInTheTable`, `TestAnUpgradeThatIsRunAgainUndoesNoLaterOne`.
