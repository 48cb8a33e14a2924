# Bug 768: a node refused a mounted key, and overlooked a container's limits

**Found by** a model-run review, as leads.

**How it showed.** A key with mode 0440 on a read-only mount was refused, with the advice to run `chmod`, which can't work there. We reproduced that with a bind mount. The other two were only read. Garbage could double the heap up to 2,100 MiB, whatever the container allowed. And a node judged its use of cores against `GOMAXPROCS`, which Go rounds up to two at least.

**Fix.** A key's group may read it on a read-only mount. A node reads the limits of its control groups, in both versions. Beyond half of the memory limit, garbage may be only an eighth of what is live. The quota is what the node's use of cores is judged against.

We set no `GOMEMLIMIT`: a relay's two processes share one limit, and near it Go would spend half the cores on collecting.

**Left.** A returning validator goes by the machine's idle cores in timing its ledger node's start, whatever its quota. Nothing ran under a real limit, or in a real container.

**Test.** `TestAKeysGroupMayReadItOnlyOnAReadOnlyMount`, which needs root for its mount, and `TestTheTightestLimitsOfTheControlGroupsCount`. `TestTheCollectorKeepsToTheBudgetUnlessTheOperatorHasSetALimit` has the collector's use of it.
