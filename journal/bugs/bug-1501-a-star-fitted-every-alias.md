# Bug 1501: with aliases, a user of the accounts `A*` read and moved every client's

**Found by** an independent model-run test of rights and privacy.

**How it showed.** A firm had split its clients among users by their initials, and then began to use aliases. The user of `A*` read the client `ZETA`, and gave its bonds away. A successor that was named for a defaulter's `A*` would have got all its aliased accounts too.

**Cause.** Every alias begins with `A.`, and a pattern went only by an identifier's first letters.

**Fix.** Only `*` and `A.*` fit an alias by its start. That holds at once for reads, and from protocol version 5 for instructions and take-overs. **Version 4 still lets such a user move those accounts,** since its results may not change.

**Cost.** An ordinary account whose name is `A.` and 33 letters or digits counts as an alias.

**Test.** `TestScripts`, with the script `aliases`.
