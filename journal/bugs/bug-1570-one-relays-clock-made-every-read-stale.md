# Bug 1570: one relay's clock made every read of the Go client fail

**Found by** an independent model-run test of the fix of [bug 1458](../open-now.md), which caused it.

**How it showed.** Of 41 validators, one with 30% of stake gave a time that was a minute ahead. Payments settled, but every `positions` failed as stale.

**Cause.** Only the 16 relays of the pool had a say, and the 15 honest ones held less stake than the liar. The property of reads had four nodes, so the pool was the whole table.

**Fix.** If a block is stale only by the clocks of nodes that are not credible, the client calls witnesses, as for any other word without a proof. The TypeScript client needs only one node to call a block fresh, so it never had this.

**Cost.** More connections while such a relay objects. A desk whose own clock is slow may call witnesses too.

**Test.** `TestALiarACutOrASlowClockLeavesEachReadTheSameOrMakesItFail`, with a table of 41. It passed on the old client at first, since the reads that ran beside each other called witnesses for other reasons. So one read now goes first, alone.
