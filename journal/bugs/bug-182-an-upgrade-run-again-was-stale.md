# Bug 182: an upgrade that was run again through a node that was behind could undo another

**Found by.** A tester of the fixes for bugs 166 and 173, on real processes.

**How it showed.** An upgrade was drafted, and drafted again through an observer that had been cut off before an earlier upgrade. The second draft had the old parameters under the first one's serial. It was accepted, and put a parameter back.

**Cause.** [Bug 173's fix](bug-173-upgrade-undoes-another.md) counts on an upgrade's values being no older than its serial. [Bug 166's](bug-166-amendment-run-again.md) takes the serial from an earlier run.

**Fix.** The command refuses to go on if the nodes' newest block is older than the serial.

**Rerun.** The second draft, through the observer that was cut off, was refused. The first was accepted, and the other parameter stayed.

**Today.** The commands keep no serials or tries of their own. An amendment names the one before it, and has a ref.

**Test.** `TestAnUpgradeThatIsRunAgainUndoesNoLaterOne`, `TestAnAmendmentOvertakesEveryDraftThatFollowsTheSameOne`.
