# Bug 233: a trade that is held back for a hopeless one lapses, or has another refused

**Mended** by [the settlement clock](../settlement-clock.md). Its case is [a script](../../internal/ledger/testdata/scripts/bug-233). The rules and tests below are gone.

**What happened.** A backlog can give trades a wrong ending, for good. While an uncovered trade with priority waits for a backlog, the lesser trades from its positions are held back. A waiting one can then lapse though it was covered in time, and so can a pair that would have netted. In a backlog of retries, a third member's dated trade with priority that needs what one of them brings can be refused as short. Another member can bring this about, as in bugs [169](bug-169-too-many-sources-to-search.md) and [213](bug-213-a-fed-backlog-of-retries.md). Hold the uncovered trade, let trades wait, and give them distant give-up times.

**Found by.** A tester of the fix for [bug 220](bug-220-refused-after-a-search-was-cut-short.md), on real processes. That fix widened it. It came with the fixes for bugs [151](bug-151-refused-for-want-of-a-backlog.md) to [188](bug-188-settled-after-its-give-up.md).

**How it showed.** Bank A had 500, a hopeless `high` payment of 1,000, and 300 hopeless payments to it. A stranger had a backlog of retries in another currency. With no backlog, or with 100 such payments, all of these settled:

- A paid X 100, which X was to pay on 4 s later, with priority. X's payment was refused.
- A's waiting payment of 600 lapsed, though A had had 700 for 7 s.
- A and X paid each other 600, and both payments lapsed.

A stranger's backlog of due trades caused the two lapses too. So does a backlog of retries that has a true source of the hopeless trade, and that also causes the refusal.

**Cause.** The hopeless trade is postponed and keeps its reserve. Three rules then make a delay final:

1. Once no due trades are left over, a trade doesn't wait for a lesser source whose position any higher trade wants.
2. Only a due trade outlives its time to lapse for having been covered. A short one doesn't.
3. A due trade that is held back from netting counts as short.

**Fix.** In part. Bug 220's fix is undone for trades with priority, since only those have a reserve. The tester's cases with too many sources and a backlog of retries now settle, on four validators too. But if a normal dated source of the uncovered trade has too many sources itself, that costs one cycle, and a pair that gives up within it still lapses.
We tried to change each of the three rules, and kept none of the changes. These figures are from the ledger alone, with all of bug 220's fix in place except in the second row:

| Change | Mends its case | What got worse |
|---|---|---|
| 1. A trade waits for such a source, unless it debits that position itself | Yes | Trades wait for each other again. 150 random gridlocks took up to 598 blocks in place of 187. Of 30 small days that gave up after 5 s, 16,405 trades settled in place of 16,915. |
| 1. The same, only while the backlog is fresh | Yes | Up to 396 blocks in place of 199. Like the first, it lets retries that find nothing to try keep a backlog going. |
| 2. A short trade that was held back outlives its time while it is covered | Yes | It breaks the promise of the give-up time for more trades. Of two days of 30,000 that gave up after 5 s, 51,307 settled in place of 49,259, but 7,185 after that time in place of 5,137, and 1,782 were refused in place of 1,522. |
| 3. A cycle also nets all its candidates on trial, and those that this would settle count as covered | No | A cycle nets twice. One of the pair is then refused, since a trade doesn't wait for its sources after its give-up time. |

A trade that is held back until its give-up time has to lapse, settle late, or take what a higher trade may need. So a real fix has to find out sooner that the higher trade is hopeless: see bug 169.

**Cost.** Bug 220 is open again for trades with priority. All nodes must have the same rule.

**Today.** Nothing is postponed or held back any more: [the settlement clock](../settlement-clock.md) decides in one order, and a backlog only delays it. The case is the script `bug-233`, which is played at five budgets.

**Test.** `TestScripts`, `TestEveryTradeEndsAsInTheNaiveLedgerAtEveryBudget`.
