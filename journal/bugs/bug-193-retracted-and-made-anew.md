# Bug 193: a second machine made a retracted amendment anew, and called it no new one

**Found by.** A tester of the fix for [bug 166](bug-166-amendment-run-again.md), which caused it, on real processes.

**How it showed.** One machine's `set-stake` waited, so another's sent nothing. The operators retracted it. The second machine's command was run again, said "and no new one", and made a new amendment.

**Cause.** It had noted a serial of its own before it saw the one under way.

**Fix.** A machine that sees the same amendment under way notes that one's serial. From then on it answers as the first machine does.

**Rerun.** The second machine got the first receipt, and failed with the advice to use `--again`.

**Today.** The commands keep no serials or tries of their own. An amendment names the one before it, and has a ref.

**Test.** `TestARefStandsForOneAmendment`, `TestAScriptThatIsRunAgainElsewhereMovesAndLoosensNothing`.
