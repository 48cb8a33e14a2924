# Bug 1730: a limited user's `void` passes a trade that is withheld from her

**Open.** No fix has been tried: to fail might tell her of a trade that she may not see. Release 0.3 has it too.

**Found by** an independent model-run test of the fixes of bugs 1460 and 1503.

**How it shows.** Her `void` succeeds, though her firm has signed a joint trade of that ref, settled or open, on an account that she lacks.

**Cause.** The search of the history allows withheld outcomes, and her listing lacks the trade.

**Test.** `TestALimitedUsersVoidPassesNoTradeThatIsWithheldFromHer` is expected to fail.
