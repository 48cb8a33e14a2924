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

A cancellation still waits until the files before it are claimed, and so does a hold that comes just after they were listed. Behind 100,000 instructions a cancellation took 4.8 s, and behind 100,000 other cancellations 12.3 s. Such a hold took up to 9.6 s, with gateway and devnet on one core. The answer to one query is still written in one turn.

**Test.** `TestAHoldDoesNotWaitForQueries`, `TestNoKindOfBacklogMakesATurnLong`, `TestOnlyHoldsThatWaitForNothingAreClaimedOutOfTurn`, `TestAHoldDoesNotWaitForTheLinksBeforeItToBeRead`, `TestAHoldOfAKnownTradeDoesNotWaitForAllHoldsOfUnknownOnes`, `TestAHoldDoesNotWaitForADaysStatementsAndARestartRepeatsNone`.
