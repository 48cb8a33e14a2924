# Bug 211: a second machine's draft brings back a retracted amendment

**Found by.** A tester of the fix for [bug 193](bug-193-retracted-and-made-anew.md), on real processes.

**How it showed.** One machine's `add-validator` waited, so another's draft of the same was not sent. The operators retracted the first. The second machine's two commands were run again, and the same terms waited under its serial.

**Cause.** Bug 193's fix notes the other serial in the book of the command that asked for the amendment. But a draft is written without asking what is under way, and `cosign`, which does ask, may be run on another machine, and doesn't know that book. The draft is a valid amendment with a later serial.

**Fix.** A note in the cosigner's book would not bind the next cosigner, so the ledger decides. It remembers for a week when some terms were last retracted, and refuses an amendment with those terms whose serial is older. The command then gives the advice to use `--again`, which takes a serial of the present. To refuse every older serial of the track would have needed no more state, but would have spoilt a correction that is drafted before the mistake is retracted.

**Cost.** The snapshot has one more table. Whoever means to propose the same terms anew must draft them after the retraction, and with a slow clock must wait for as long as that is slow. A serial is all that dates a draft, so one from a clock that is fast counts as made that much later.

**Rerun.** The second machine's `cosign` failed with the advice to use `--again`, and nothing waited.

**Today.** The commands keep no serials or tries of their own. An amendment names the one before it, and has a ref.

**Test.** `TestAListThatASuspensionRetractedDoesNotComeBackByAnotherDraft`, `TestOfTwoDraftsThatFollowOneAmendmentOnlyOneIsEverAccepted`.
