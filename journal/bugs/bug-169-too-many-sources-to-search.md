# Bug 169: a backlog can delay a stranger that very many trades would pay, and make its other trades lapse

**Mended** by [the settlement clock](../settlement-clock.md). A backlog still delays a stranger's dated trades, but none lapses for it. Its case is [a script](../../internal/ledger/testdata/scripts/bug-169). The rules and tests below are gone.

**What happened.** While more trades are due than the cycles have been through, a short trade with over 256 sources counts as one that the backlog could cover, even if the backlog has none of them. The same holds with over 8, once its member has used up a block's allowance for such searches. If it doesn't wait, its refusal comes late. If it has priority, the lesser trades from its positions wait until the backlog is over, or for 2,048 blocks at most. That is not only a delay: those that give up meanwhile can lapse, though they would have settled ([bug 233](bug-233-held-back-to-a-wrong-ending.md)). A backlog of retries delays only the refusal of a normal trade, for up to 64 cycles. Any member can add sources, by payments that it can't cover. Hold the short trade to end the delay.

**Found by.** The design of the fix for [bug 151](bug-151-refused-for-want-of-a-backlog.md), which caused it. That fix is kept, since without it a backlog gives far more trades a wrong outcome.

**How it showed.** In a test, a member had a hopeless payment of `top` priority, and 256 hopeless payments to it. Its funded normal payment waited for a stranger's backlog.

**Cause.** A block's work is bounded, so a search for sources has to stop. It then takes the answer that can't wrong the trade itself. The same goes for a position with over 256 short trades of higher priority.

**Fix.** None yet. Sums of what each position could get would answer for one step, but a backlog can matter through a chain of any length. A search could go on from block to block, if its state were in the snapshot.

**Cost.** None.

**Today.** Nothing is postponed or held back any more: [the settlement clock](../settlement-clock.md) decides in one order, and a backlog only delays it. The case is the script `bug-169`, which is played at five budgets.

**Test.** `TestScripts`, `TestEveryTradeEndsAsInTheNaiveLedgerAtEveryBudget`.
