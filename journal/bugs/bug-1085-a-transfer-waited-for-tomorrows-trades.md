# Bug 1085: a transfer waited for trades that were not due, and behind another member's

**How it showed.** A transfer that needed only a funded trade's bonds waited for the whole backlog, if its position had an uncovered sale for tomorrow. So did one whose last hope had ended. And a block looked only at the 8,192 oldest waiting instructions, so one member could keep all others' from going on.

**Fix.** Later trades count only beside a due one, since all that they decide is whether that is funded. A transfer that nothing can cover any more is refused. Members share the 8,192 looks equally.

**Tests.** The script `bug-1085`, `TestOneMembersWaitingTransfersKeepNoStrangersWaiting`, and `TestATransferThatGoesOnBeforeItsTurnChangesNoEnding`, which now draws such debts.
