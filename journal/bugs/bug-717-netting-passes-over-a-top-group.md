# Bug 717: netting gives a top group's cash to a normal payment

**Found by** an independent model-run test of the fix of bug 665, on real processes.

**How it shows.** A top delivery is `with` a top payment. Netting brings the bonds, and spends the cash on a normal payment. Without the link, both settle.

**Cause.** A group with priority claims only the position for which its carrier queues.

**Not tried,** for lack of time. It could make a senior's claims, in its priority's place.

**Test.** `TestNettingLeavesAGroupWithPriorityAllItsCover` is expected to fail.
