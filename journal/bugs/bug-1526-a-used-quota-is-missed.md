# Bug 1526: a used-up quota of cores is missed where `cpuacct` is mounted apart

**Open.** Found by an independent model-run test of what the project publishes.

**How it shows.** A control group's whole quota was in use, but the node read its usage as zero, and short blocks didn't slow down.

**Cause.** `usedBy`, in `internal/node/pressure`, looks for `cpuacct.usage` in the folder of the `cpu` controller. `/proc/self/mountinfo` would say where it is.

**Test.** `TestAUsedQuotaIsSeenWhereItsAccountIsMountedApart` is expected to fail.
