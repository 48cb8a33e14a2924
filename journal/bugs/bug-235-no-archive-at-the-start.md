# Bug 235: a founder that was set up just at the chain's start was no archive

**Found by.** A tester of the fix for [bug 222](bug-222-a-genesis-in-the-future.md), which caused it, on real processes.

**How it showed.** `init` was run in a loop until the start had come. In 3 foundings of 90 the largest founder got `archive = false`, and would have pruned its history.

**Cause.** The choice of archives took any error for a no, since `init` would then fail anyway. But this error passes by itself.

**Fix.** The start is checked apart from that choice.

**Cost.** None.

**Rerun.** It was an archive in all of 90 foundings.

**Test.** `TestNoValidatorIsSetUpBeforeTheTimeOfTheGenesis`
