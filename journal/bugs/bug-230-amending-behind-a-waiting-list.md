# Bug 230: the commands can't amend the table behind a waiting list of other operators

**Mended,** since an amendment names the one before it. It was so: while a list of operators waits, the commands can amend the stake table only with signers who are enough both in that list and in the present one. The ledger asks only for the first. Wait until the list is in force, or retract it.

**Found by.** A tester of the operators' commands, on real processes.

**How it showed.** A list with member 3 alone waited behind a newcomer that was absent. The ledger rejected a `set-stake` of the present operators, and the command refused member 3's, as no operator. Nothing wrong was sent, and the present operators could still retract.

**Cause.** The ledger judges an amendment of the table by the last list that waits before it. The commands judge by the file of handovers, which doesn't show what waits.

**Fix.** None, and none has been tried. The commands would have to ask the nodes before they refuse a signer, and so would `cosign`, which signs an amendment without a network.

**Cost.** None.

**Test.** `TestTheOperatorsOfAWaitingListCanAmendTheTable`.
