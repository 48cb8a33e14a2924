# Bug 1218: a standby with a barred build counted as ready

`build withdraw` asks only the active ledger nodes what they run, and a standby is the last to get a new build. One that was left with a withdrawn build kept `tidewater_standby_ready` at 1, though the relay would have vouched for nothing after a takeover.

It is now 0, so the alert `NoStandby` fires. The withdrawal still doesn't wait for a standby.

`TestAStandbyIsNotReadyWithABuildThatMayNotVouch` fails without that. [A model-run review](../review-of-early-closing.md) found it, before any release.
