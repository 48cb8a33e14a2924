# Bug 1730: a limited user's `void` passes a trade that is withheld from her

**Found by** an independent model-run test of the fixes of bugs 1460 and 1503.

**How it showed.** Her `void` succeeded, though her firm had signed a joint trade of that ref, settled or open, on an account that she lacks. Release 0.3 has it too.

**Cause.** The search of the history allowed withheld outcomes, and her listing lacks the trade.

**Fix.** Her void of an unused ref has status 3, and says that she can't tell, if any outcome is withheld. That is so whatever the outcome is, so it shows her nothing of a trade that she may not see.

At first the status was 1, and a `VOID` line counted as refused, though the same doubt has status 3 for lack of an archive.

To fail for a used ref too was tried. An approver could then no longer turn down a colleague's instruction with `void`, and two tests showed that. There the ref names an instruction whose receipt she gets, so that is the one she means.

**Cost.** Such a user must give `--own-refs`, or have a colleague with all accounts void the ref.

**Test.** `TestALimitedUsersVoidPassesNoTradeThatIsWithheldFromHer`.
