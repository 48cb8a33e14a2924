# Bug 1712: with the log and the folders both lost, the first order's rejection counts

**Found by** a model-run reading, while bug 1579 was mended.

**How it showed.** The owner said `.unsent` of an order that had left, and a second left. Both the log and the folders were then lost or restored, before the first order's rejection came. The agent returned the bonds, and the second order might yet be paid.

**Cause.** Nothing that was left showed that there had been a second order, and the agent took that for proof of none.

**Fix.** The log and the folders each keep the second order's id, so one of them must be known to be whole. Where the log may lack a payment's last word, a rejection counts only if the log shows that the order left from these very folders. Otherwise the owner is asked. That an order is paid is still taken from anywhere.

**Cost.** The owner must make a `.refused` file for an order that is rejected after the log was lost. So it must for one that release 0.3 sent, since its directory looks like a restored backup.

**Test.** `TestASecondOrderIsHeededWhenBothTheLogAndTheFoldersLackIt`.
