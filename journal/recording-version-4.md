# Recording version 4, and opening version 5

**The problem.** Release 0.3 (`d6e4ef6e`) runs protocol version 4, whose results may no longer change. New networks and nearly all tests start in the newest version. So once version 5 was open, nothing would have noticed a fix that changed a result of version 4.

**What we recorded,** with that release, before any fix to the ledger:

| Recording | Holds | Its test |
|---|---|---|
| `version4.tar.gz` | A network that was killed in a night, after a restart and a default. It has a standby, a bucket, a gateway, a caller of `serve`, and an agent with a lock at each step. | `TestTheRecordedNetworkOfVersion4UpgradesUnderLoadAndGoesOn` |
| `days.json.gz` | 128 random days of every kind of instruction, each at two budgets, with a checksum of each block's results and a checkpoint from halfway. Sixteen begin in version 2 or 3, and are upgraded in a backlog. | `TestRecordedDaysOfReleasedVersionsHaveTheSameResults` |

A real network plays each rule once at most, so the days are what guards the rules. They reach 76% of the statements of the ledger, its trades and its state, in 4 s. They store the blocks and not the seeds, so that the generator of days is free to change.

**What failed.**

- The first days had no close-out at all, though their source draws them: it seldom has a supervisor and a suspension at once. Coverage showed that, and 32 days now have defaults by design.
- The recorded network stalled under the new build. That is right: in version 4 a build needs the operators' approval. The test takes the manual's steps for a stall, with `build admit`.

**Named rules.** Each rule of version 5 is a constant in `internal/protocol/rule`, and a test forbids comparing a version with 5 or more elsewhere. The 120 older comparisons stay as they are. They can't change any more, and rewriting them would only risk the results that the recordings hold still.

**The new chain id** changes every draw in the simulator. No passing test failed for that. The marked tests of bugs 1300 and 1405 still failed, but in other words: the wait now outlasts the run, and is printed in hours. With seeds 1 to 3 the relay of 1300 was back after 42 s, never and never in version 4, and after never, 41.5 s and 40.5 s in version 5. The black start's worst waits were 47 to 60 s in version 4, and 50 s, 53 s and past the run's end in version 5. We first widened the pattern of their symptoms. A model-run review found that looser, since a relay that never returns would pass for the known slowness. So both tests are as they were, and keep the draws of version 4.

Two small trials of `scripts/faults` failed on a busy machine, and in both the test was wrong. In `equivocate` the attackers' first turn to propose had moved from height 17 to 23, and the run ended at 19 to 21. It now lasts 24 s and not 12, with the same demands. `ambush` ended at the instant of its heal, and counted the time for which a side had been cut off as time to catch up. So it failed whenever some of that side, but not all, caught up before the bench stopped. It now goes on for the 6 s that any validator may trail.
