# Bug 588: two tests of buckets depended on the machine's speed

**Found by** CI on busy cores.

**How it showed.** `TestAVolumeThatTheStoreCannotReadStopsNoScrubAndIsWrittenAgain` failed once, after 165 s, with three volumes scrubbed and none damaged. `TestANewArchiveAndANewObserverStartFromABucket` failed in six runs, always at its first wait, with the chain still moving. Run three times at once on four cores, it failed six times of six, while a new archive was still reading the history.

**Cause.** The keeper scrubs a volume every 30 s by the real clock. Setting up took so long that it had passed the volume which the test then made unreadable. Three more of its timers could change other tests' outcomes alike. The second test gave 140 heights one minute in all, and they take 21 s at best. It gave a new archive the same minute, for a history that grows with the time that the test has taken.

**Fix.** A keeper takes its clock as a setting, and the package's tests give it one that stands still. The second test was at first given more time. It has its old limits again, now that a new archive reads each volume only once.

**Cost.** None.

**Test.** Those two.
