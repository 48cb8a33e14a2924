# Bug 1712: with the log and the folders both lost, the first order's rejection counts

**Open.**

**Found by** a model-run reading, while bug 1579 was mended.

**How it shows.** The owner says `.unsent` of an order that had left, and a second leaves. Both the log and the folders are then lost or restored, before the first order's rejection comes. The agent returns the bonds, and the second order may be paid.

**Cause.** Nothing that is left shows that there was a second order.

**What was tried.** The log and the folders each keep the second order's id, so either is enough. What is left is to take no rejection of an order that the log lacks. That was not built, since it would also hold the rejections of release 0.3's orders after each upgrade.

**Test.** `TestASecondOrderIsHeededWhenBothTheLogAndTheFoldersLackIt`, which is expected to fail.
