# Bug 211: a second machine's draft brings back a retracted amendment

**Known issue.** If `cosign --submit` says that the same amendment is under way already, and the operators then retract that one, the same `--draft` and `cosign` make it anew, though the first says "no new one". Destroy such a draft, and don't write it again. `tidewater governance` shows what waits.

**Found by.** A tester of the fix for [bug 193](bug-193-retracted-and-made-anew.md), on real processes.

**How it showed.** One machine's `add-validator` waited, so another's draft of the same was not sent. The operators retracted the first. The second machine's two commands were run again, and the same terms waited under its serial.

**Cause.** Bug 193's fix notes the other serial in the book of the command that asked for the amendment. But a draft is written without asking what is under way, and `cosign`, which does ask, may be run on another machine, and doesn't know that book. The draft is a valid amendment with a later serial.

**Fix.** None yet, and none has been tried. A note in the cosigner's book would not bind the next cosigner. The ledger could refuse an amendment whose serial is older than the retraction of the same terms.

**Test.** `TestADraftThatWasSeenUnderWayIsNotMadeAnewOnceItIsRetracted` is expected to fail.
