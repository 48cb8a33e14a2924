# Bug 1910: a shared scan raced with the inquiry's watcher

**Found by** us, with the race detector. No release has it.

**How it showed.** The client's tests failed under `-race`.

**Cause.** A shared scan writes whole inquiries back, while another goroutine reads each one's `isMoot`. It writes the same value, so no answer was wrong.

**Fix.** The watcher has its own copy of those functions.

**Test.** `TestEachRefHasOneAnswerHoweverItIsSent`, under the detector.
