# Bug 106: a payment that can't be covered hides a circle of payments

**Known issue.** Netting can miss a circle of payments, cycle after cycle, while a member in it also has a larger payment waiting that it can't cover. Put that payment on hold.

**How it showed.** A and B have 100 each, and owe each other 5,000. A also owes C 6,000. Nothing settles.

**Cause.** Netting takes all three, and then drops what loses least for each unit of A's overdraft, which is A's payment to B. It later tries dropped trades again one at a time. That brings back the deliveries of securities that a trade needs, but not the payments.

**Fix.** None has been tried. Next, count in a drop's loss the payments that it leaves uncovered, or search once more without the trades that exceed all that their position could get.

**Test.** Expected to fail: `TestALargerPaymentThatCannotBeCoveredHidesNoCircleOfPayments`
