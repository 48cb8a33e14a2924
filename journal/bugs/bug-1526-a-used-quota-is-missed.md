# Bug 1526: a used-up quota of cores is missed where `cpuacct` is mounted apart

**Found by** an independent model-run test of what the project publishes.

**How it showed.** A control group's whole quota was in use, but the node read its usage as zero, and short blocks didn't slow down.

**Cause.** `usedBy`, in `internal/node/pressure`, looks for `cpuacct.usage` in the folder of the `cpu` controller. `/proc/self/mountinfo` would say where it is.

**Fix.** If the quota is in `cpu`, the usage is read from the group of the same name in `cpuacct`, which is where systemd and the container runtimes put it.

**Test.** `TestAUsedQuotaIsSeenWhereItsAccountIsMountedApart`. The case passes.
