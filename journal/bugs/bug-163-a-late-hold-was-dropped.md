# Bug 163: after an outage the gateway dropped a hold, and sent the release that had waited for it

**Found by.** A tester of the clients and connectors, on real processes.

**How it showed.** A trade between a member's own accounts had both sides on hold. The back office released R, held R and released D. The gateway was down for longer than the window of refs, with the hold taken but not sent. It then rejected the hold as `LATE`, and sent the release in the same turn. The trade settled, though in the order of the files it was never free.

**Cause.** A request gets its signing time when it is taken. One that was rejected no longer held up what came after it.

**Fix.** A hold or a cancellation that has grown too old gets a new signing time, and keeps its place. Its ref is the gateway's own, and its first try can no longer take effect. To reject what waits for it would not have been enough, since more may be in the inbox.

**Cost.** A hold or a cancellation can take effect long after it was written, as one that was still in the inbox always could. One that nodes reject on other grounds, such as a fast clock, still holds nothing up.

**Rerun.** After 45 s of outage all three requests were completed, and the trade stayed on hold.

**Test.** `TestAHoldThatWaitedOutAnOutageStillComesBeforeTheReleaseOfTheOtherSide`, `TestNoDuplicateOfAReleaseLiftsALaterHold`.
