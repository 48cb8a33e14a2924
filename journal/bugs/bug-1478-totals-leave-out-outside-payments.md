# Bug 1478: a file's totals left out its outside payments

**Found by** an independent model-run test of a custodian's week, and another of users' rights.

**How it showed.** `submit --dry-run` said that a buyer got bonds and gave nothing.

**Cause.** `totalsOf` didn't read a lock.

**Fix.** It gives what is paid outside, by currency and direction, also in `serve`'s answer.

**Cost.** None.

**Test.** `TestWhatDesksAreToldHasMovedIsTheChangeOfPositions`.
