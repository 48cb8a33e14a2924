# Bug 1712: with the log and the folders both lost, the first order's rejection counts

**Found by** a model-run reading, while bug 1579 was mended.

**How it showed.** The owner said `.unsent` of an order that had left, and a second left. Both the log and the folders were then lost or restored, before the first order's rejection came. The agent returned the bonds, and the second order might yet be paid.

**Cause.** Nothing that was left showed that there had been a second order, and the agent took that for proof of none.

**Fix.** Where the log may lack a payment's last word, the rejection of a message never counts, and the owner is asked. That an order is paid is still taken from anywhere, and so is a refusal on a second network.

**A first fix was in part.** It let a rejection count if the folders had the identity that the log had noted. A model-run test then restored `sent/` without the outbox, or by hard links. The identity stayed, and the second order's id was gone. No mark shows that a folder is whole, so that rule is gone.

**Cost.** The owner must make a `.refused` file for an order that is rejected after the log was lost or restored. So it must for one that release 0.3 sent, since its directory looks like a restored backup. A snapshot of a whole volume doesn't show as restored, which is bug 1711.

**Test.** `TestNoMixOfBackupsLetsTheFirstOrdersRejectionReturnTheBonds` and `TestASecondOrderIsHeededWhenBothTheLogAndTheFoldersLackIt`.

**A third test** found one more way: while a restart of the network had given the trade up, the search for payments with no open lock took the rejection. Every finding now passes the same check as it is logged. `TestAnOlderOrdersRejectionDoesNotCountWhileItsTradeIsGivenUp` shows it. No one else has tried that last fix.
