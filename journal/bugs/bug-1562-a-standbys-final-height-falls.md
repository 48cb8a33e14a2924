# Bug 1562: a standby's `tidewater_final_height` falls on an old or empty disk

**Found by** an independent model-run test of the core.

**How it shows.** A standby reported 207, lost its disk, and reported 0 until it had caught up. With an old disk it went from 405 to 367. `GetNetwork` gives no height meanwhile, so no desk is misled.

**Cause.** `finalHeight`, in `internal/node/metrics.go`, gives a value for a standby even while that is unsure. By reading, so it does for a node that has halted.

**Fix.** A node that stands by or has halted gives its height on the same terms as any other: once that can't be lower than one which it gave before.

**Cost.** A node that starts with an alarm gives none.

**Tests.** `TestAStandbysFinalHeightDoesNotFallWhenItLosesItsDisk`, `TestAStandbyGivesNoHeightUntilItHasCaughtUpOnAnEmptyDisk`, `TestAStandbysMetricsHaveAFinalHeightOnlyOnceItHasCaughtUp`
