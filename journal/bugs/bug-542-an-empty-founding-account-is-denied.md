# Bug 542: an empty founding account is denied

An independent model-run test of the clients and connectors found it. A query for it was told that there is no such account.

**Cause.** Founding accounts were known only by their opening positions.

**Fix.** The nodes are asked whether the account is open, as for bug 463.

**Cost.** None.

**Test.** `TestAnEmptiedPledgeAccountGetsItsStatement` has an account that no `OPEN` or opening position shows.
