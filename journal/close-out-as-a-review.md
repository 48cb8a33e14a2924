# A close-out as a review on the settlement clock

**The problem.** In protocol version 4 a close-out was a revocation: it marked a member's trades, and each block ended 4,096 of them, off the clock. Every rule that met a trade had to remember that it might be dead, and several did not. That was bugs [1442](bugs/bug-1442-a-closed-out-repo-raised-claims.md), [1449](bugs/bug-1449-a-defaulter-put-off-its-close-out.md) and [1450](bugs/bug-1450-a-backlog-changed-a-close-outs-endings.md). The random days that compare budgets had no close-outs, so we added them first. 31 of 32 days failed, some only because the plain ledger gave a `TAKE_OVER` no cut-off.

| Option | Verdict |
|---|---|
| Ask whether a trade is closed out in each of those places | The next rule would forget too, and endings would still count as of whichever block reached them |
| Use the review of a repayment, which passes all open trades | A small member's close-out would cost a pass through millions |
| Always leave it to the clock | On an idle ledger the rest of the block would await its turn, for a close-out of two trades |
| End the member's trades in the instruction until the block has worked enough, and leave the rest to the clock | **Chosen** |

The close-out stays at the head of the agenda until its last trade has ended. So "the clock has yet to finish a close-out of this member" is one lookup, and three places ask it: a new trade, a request, and a funded trade that would overtake.

**A reinstatement no longer depends on the backlog.** Version 4 refused it until the clock had reached the close-out, since that would have ended the member's later trades too. Those now await their turns, and the review passes by whatever does.

**What we got wrong.** A defaulter's withdrawn `CANCEL` of a lock counted as of its block, and not as of the clock's time. Six of 32 days showed that. 400 days then ended alike at five budgets. They never met [bug 1610](bugs/bug-1610-a-transfer-did-not-wait-for-a-held-lock.md), which took a script.

**Cost.** The clock does nothing else meanwhile. By the budget's counts a matched trade is about 12 µs, so 500,000 are about six whole budgets. Other members' uncontested transfers and funded trades go on.
