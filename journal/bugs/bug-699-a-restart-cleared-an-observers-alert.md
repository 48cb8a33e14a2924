# Bug 699: an observer that restarted and got no block raised no alert

**How it showed.** An independent model-run test of the operator's tools found it. An observer with a refused permit answered no desk, and a restart cleared its alert.

**The cause.** A node shows no final height until it is sure of it, and the rule looked for a height that doesn't change.

**The fix.** `TidewaterNotCurrent` fires for any node that has shown none for five minutes.

**The cost.** It also fires while a new observer catches up, and beside `NotVoting` on a retired validator.

`TestPrometheusRaisesTheAlertsThatAreDue`, which needs `promtool`.
