# Bug 717: netting gives a top group's cash to a normal payment

**Found by** an independent model-run test of the fix of bug 665, on real processes.

**How it showed.** A top delivery is `with` a top payment. Netting brings the bonds, and spends the cash on a normal payment. Without the link, both settle.

**Cause.** A group with priority claims only the position for which its carrier queues.

**Tried.** Each carrier with priority among a window's candidates made a senior's joined claims. We put them before its priority's other claims, and then after them, less what those keep. Both mended this case, and 12,900 random nights showed no harm.

But with either, a hopeless top group had a covered high trade refused, and a normal trade took its bonds. The group's claim had no rival, so it was protected without a search, and barred its cash position to later searches. We kept neither.

**Not tried.** Always search for such a claim, as for [bug 718](bug-718-a-senior-still-loses-its-cover.md). Two doubts remain, both only argued. If it goes first, it can crowd out the claim of an earlier trade of its priority. If it goes last, it counts on cover that others may use.

**Fix.** Protocol version 4 has no claims. [One checked run](../checked-netting.md) takes all that is due, groups and parts included. Versions 2 and 3 keep the bug.

**Test.** `TestNettingLeavesAGroupWithPriorityAllItsCover`.
