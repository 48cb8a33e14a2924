# Bug 548: late cancellations made a repo a sale

**Found by** an independent model-run test of the core.

**How it showed.** Both sides cancelled just before the opening was due. It opened, and the requests then ended its closing leg.

**Cause.** A request names no leg.

**Fix.** A hold or a cancellation finds nothing if it was signed before the block that told of the opening. The opening's own time would not do, since after a stall or a backlog that is long before anyone can know.

**Cost.** Protocol version 3. A desk whose clock is slow must wait that long after an opening to hold the closing leg. A request without a signing time, or one that is signed after that block, still means whichever leg is open. To name the leg would have changed every client.

**Test.** The ledger's script `bug-548`.

The naive ledger lacked this rule at first, which seed 7 of `TestLinksReposAndPledgesAmongTheFaultsBreakNoPromise` showed.
