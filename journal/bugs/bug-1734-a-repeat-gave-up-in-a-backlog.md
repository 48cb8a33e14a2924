# Bug 1734: a repeat gave up in a backlog, though its caller still waited

**Found by** our own runs of `rough-start` and `crowded-day` at full size, before any release. Our fix of bug 1455 caused it.

**How it showed.** 19 and 7 rows got no answer at all. Each reused the ref of a trade that was open, with other terms, while receipts took over 10 s.

**Cause.** A step from before the call is checked by a fresh read, and a read gives up if no fresh block comes within its patience. So the instruction ended as undecided, where release 0.3 said at once that the ref was used. The bench keeps no reason for such an answer, so we found this by the code, and confirmed it by the test. No later run at full size had an unanswered row.

**Fix.** In both clients that read is repeated for as long as the caller waits, as a first submission would be.

**Cost.** In a stall, a repeat with `--no-wait` now fails at its `--timeout`, and not sooner.

**Tests.** `TestARepeatWaitsOutAStallLikeAFirstSubmission`, and "the answer for a ref that other terms have used waits out a stall" in the TypeScript client.
