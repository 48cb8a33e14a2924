# Bug 21: the bench's report waited for a retired validator

**Found by.** The review of the test suite.

**How it showed.** `TestBenchChangesTheTable` failed now and then on busy cores, with `"unknown": 1` among the waits for a vote. The validators had done nothing wrong.

**Cause.** The bench stops asking a validator once it has no stake. But the report excused only those that had none when they were restarted. One that retired before it had voted again counted as never voting.

**Fix.** The report also leaves out a validator that never voted again and has no stake at the end. One that still has stake counts as before.

**Test.** `TestAValidatorThatRetiresWhileItRestartsOwesNoVote`
