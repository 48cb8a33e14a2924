# Bug 618: after a quiet time, a relay refused every true bundle

**Found by** an independent model-run test of the operator's tools.

**How it showed.** If a relay had pruned or skipped a block after the last outcome, `migrate --bundle` said that something had happened there. A new bundle got the same.

**Cause.** A home takes a block that it lacks for an event, and the bundle did not say how far its archive had seen.

**Fix.** The bundle's file `quiet-to` says that. A block that is lacking above it is still a reason to refuse, and the manual's remedy then works.

**Cost.** None.

**Test.** `TestAHomeNeedsNoBlockThatTheArchiveHasSeenToBeEmpty`
