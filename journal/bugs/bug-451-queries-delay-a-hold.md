# Bug 451: queries delay a hold

An independent model-run test of the desks' commands found it. Behind 200 queries on a day of 20,000 transfers, a hold took 21 s. Behind 100,000 files it took 9 to 12 s.

**Cause.** One turn answered all queries, took all that was no instruction, and read every stuck message again. A turn that claimed more files also took 256 instructions. A repeat of the trade's instruction made its hold wait for room.

**Fix.** A turn answers four queries, and tries 256 messages of each other class, but every hold and cancellation. It takes no new instruction until all listed files are claimed, and looks through them while it claims.

That left four long stretches. These are seconds until the hold was on the ledger, from one run each, on four cores that a devnet shared, and a busy disk:

| Before the hold | Before | After | Change |
|---|---|---|---|
| 100,000 instructions | 6.6 | 2.1, with its reply | Renaming took most of that. A lookout now reads the listed files, and a hold that waits for nothing is claimed first. |
| 100,000 with links | 12.8 | 2.0 | Links are read only when something waits for them. That alone gave 6.9. |
| 100,000 holds of unknown trades | 32.9 | 3.7 | A turn takes 2,048 of those. That alone gave 12.3. |
| Four days' statements of 10,000 accounts | 18.1 | 1.9 | A turn writes about 1,000 pages, and the journal counts them. |

**Cost.** A very large batch starts later, and is opened twice. Other replies can come between a day's statements, and each turn files its own copy of their proof.

That still left over 10 s behind a flood of requests. Each turn of the claiming waited up to half a second for the nodes' word on unknown trades, and no cancellation was claimed out of turn. Now those trades wait until all listed files are claimed, and the lookout also takes the cancellation of a trade that has no link and no side of the member's own. These are seconds until the trade was stopped, behind 100,000 files, in three runs on four idle cores that a devnet shared:

| What stops it | Behind | Before | After |
|---|---|---|---|
| A cancellation in the same listing | cancellations | 13.3 to 15.8 | 3.6 to 4.0 |
| A cancellation a second later | cancellations | 14.1 to 14.7 | 6.8 to 8.0 |
| A hold a second later | holds | 13.7 to 14.5 | 7.2 to 8.0 |
| The hold that stands in for a cancellation | linked instructions | 5.0 to 5.8 | 5.0 to 5.3 |

The wait still grows with the inbox, and on starved cores it was several times as long. In the last row the cancellation itself follows once all links are read. The answer to one query is still written in one turn.

The new test also showed that a lookout which ended at once could put a hold before the listing's first 8,192 files, which it had not read. It is now heeded only from the next turn.

**Test.** `TestAHoldDoesNotWaitForQueries`, `TestNoKindOfBacklogMakesATurnLong`, `TestOnlyTheCancellationOfATradeThatStandsAloneIsClaimedOutOfTurn`, `TestNoTurnWaitsForTheNodesAboutUnknownTradesWhileFilesAreUnclaimed`, `TestOnlyHoldsThatWaitForNothingAreClaimedOutOfTurn`, `TestAHoldDoesNotWaitForTheLinksBeforeItToBeRead`, `TestAHoldOfAKnownTradeDoesNotWaitForAllHoldsOfUnknownOnes`, `TestAHoldDoesNotWaitForADaysStatementsAndARestartRepeatsNone`.
