# Bug 151: a due trade is refused for want of one that is left in another member's backlog

**Known issue.** If more trades fall due than a cycle takes (24,576), a dated trade that doesn't `wait` can end as short, although a trade that was due at the same time, and was left for the next cycle, would have covered it. Let such trades wait.

**Found by.** A review of the fix for [bug 143](bug-143-refused-for-a-held-back-trade.md).

**How it showed.** In a test, A's payment to B was behind A's backlog. B's payment to C, which needed it, ended as `short of cash`. A member's backlog should delay only its own trades.

**Cause.** A cycle doesn't look at the trades that it leaves behind, so it doesn't know what they would credit.

**Fix.** None yet. It takes an index of all dated trades by the positions that they credit. The trades that stay due must then also give up their turns, or they could keep out the very trade that they wait for.

**Cost.** None.

**Test.** `TestADueTradeKeepsItsOneTryWhileItsCashIsInThePayersBacklog`, which is expected to fail.
