# Bug 765: SIGTERM made `export --follow` fail

**How it showed.** In a model-run trial as a custodian, stopping the export as a service manager does gave "context canceled" and status 1.

**The cause and the fix.** The signal ends the command's context, which was reported like any error. A signal is the only way to end `--follow`, so it now gives status 0. Without `--follow` it still fails, since the export is then incomplete.

`TestASignalEndsAnExportThatFollowsWithoutFailure`.
