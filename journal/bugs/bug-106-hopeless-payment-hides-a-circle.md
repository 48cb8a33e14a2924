# Bug 106: a payment that can't be covered hid a circle of payments

**Found by.** A review of the fix for bug 35.

**How it showed.** A and B have 100 each, and owe each other 5,000. A also owes C 6,000. Nothing settled.

**Cause.** Netting took all three, and then dropped what lost least for each unit of A's overdraft, which was A's payment to B. It later tried dropped trades again one at a time. That brought back the deliveries of securities that a trade needs, but not the payments.

**Fix.** Netting first sets aside the trades that exceed all that their position could get, which works at any size. Afterwards it searches, for each trade that it has left out, for others with which that one can settle on top of the set.
That is the search of [bug 35](bug-35-priority-loses-its-cash.md), so it misses nothing among few trades, and has [the same limit](../limit-priority-in-a-large-circle.md) among many.

**Cost.** 7 to 25 ms more for a day of 20,000 trades. The value that settles on the [five shapes of day](../netting.md) changes by under 0.1%.

**Test.** `TestALargerPaymentThatCannotBeCoveredHidesNoCircleOfPayments`, `TestLargerPaymentsThatCannotBeCoveredHideNoVeryLongCircle`, `TestWhatIsChosen`, `FuzzNoSubsetOfASmallDayDoesBetterByPriority`
