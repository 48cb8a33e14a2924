# Bug 447: the metric of the final height fell to 0 after a lost disk

**How it showed.** An independent model-run test of the promises found it. A validator came back on a new disk while its peers were slow.

**The cause.** The API holds a height back while the node is unsure of it, and the metric didn't.

**The fix.** The metric is left out for that time. A standby, and a node that has halted, still give theirs.

**The cost.** A node that is starting has no such metric.

`TestTheFinalHeightIsLeftOutWhileItMayHaveFallen`.
