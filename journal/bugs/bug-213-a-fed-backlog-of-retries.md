# Bug 213: a member that keeps feeding retries holds up a stranger's funded trades

**Mended** by [the settlement clock](../settlement-clock.md). A member's trades now rest once it has used up its misses. Its case is [a script](../../internal/ledger/testdata/scripts/bug-213). The rules and tests below are gone.

**What happened.** A member can cheaply keep a backlog of retries going. A stranger's dated trade that doesn't wait, and that one of this member's waiting trades could cover, is then not refused for up to 64 cycles, which took 131 s on four validators. If it has priority, the lesser trades from its positions wait with it, though they are funded, and some can lapse or have another's trade refused ([bug 233](bug-233-held-back-to-a-wrong-ending.md)). Hold the uncovered trade to end the delay.

**Found by.** A review of the fixes for bugs [186](bug-186-held-back-for-each-other.md), 188 and 189.

**How it showed.** On four validators, a member had 1,200 waiting DVPs between its own accounts that never had both legs. Two transfers every 3 s had them all tried again. A stranger's uncovered `high` payment was refused only after that stopped, 215 s late. One of its funded payments waited as long, and another, with a give-up time of 20 s, lapsed.

**Cause.** Every block that has no time for some retries renews the rules for a backlog, for everyone. The uncovered trade then waits for its source, and keeps its reserve meanwhile.

**Fix.** In part. While no due trades are left over, a postponement of a due trade counts 32 times towards its limit of 2,048. So the rules for a backlog apply to it for at most 64 cycles of retries. It can still wait longer, by giving way to a trade that is held back: see [bug 232](bug-232-giving-way-to-a-held-back-trade.md). The delay up to then remains: in the case above, the refusal and one payment came after 131 s. The other's lapse has since gone with [bug 214](bug-214-held-back-until-it-lapsed.md).
We weighed two other changes, and made none. A limit of 4, 8 or 12 cycles would undo bug 189's fix, whose trade rightly waits longer. Counting only the retries that an empty block leaves would just make the attack need about four times as many trades.

**Cost.** If a true backlog of retries lasts for over 64 cycles, a due trade is decided without it. It may be refused though its source was yet to come, or take what a higher trade would have had. That takes over 200,000 retries at once. All nodes must have the same rule. The snapshot's layout is the same.

**Today.** Nothing is postponed or held back any more: [the settlement clock](../settlement-clock.md) decides in one order, and a backlog only delays it. The case is the script `bug-213`, which is played at five budgets.

**Test.** `TestScripts`, `TestEveryTradeEndsAsInTheNaiveLedgerAtEveryBudget`.
