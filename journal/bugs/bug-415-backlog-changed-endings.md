# Bug 415: a backlog changes endings

**Found by** an independent model-run test of the ledger's rules, after the specification's own exceptions.

**How it showed.** A payment that was covered in time lapsed during a stranger's night, since a later one took USD 5 of its cash.

**Cause.** Transfers and requests overtook the clock, whatever it had yet to do to their positions and trades.

**Fix, in part.** A transfer, a due trade or a request for a withdrawal awaits its turn if it would leave too little for the trades that are due, or lacks what they may bring. So does a request about a due trade.
No design keeps both the ending and the wait: which of the two payments gets the cash depends on the backlog's result.

| Option | Against it |
|---|---|
| Every transfer awaits its turn (argued) | One member's night stops everybody |
| Refuse a transfer that contests (argued) | That changes its ending, if the due trade fails anyway |
| Go by all that a position owes, which was known already (argued) | Tomorrow's purchases would hold up today's payments |
| **Go by what is due, with sums of its own** | Kept |

So now do a redemption, a withdrawal, a payout's cancellation, a trade beyond its quota, and a transfer beside a payout, a claim or a sweep. The clock sees a suspension from its own block.

Quotas and full positions [no longer show the budget](../turns.md#limits). Nor does a bond that the backlog repays. The random days had kept clear of matches and requests in such a bond, and 14 of 1,500 failed once they did not: a release settled for a trade that had ended, and a side ended late or as `lapsed`. Now all that names a frozen bond awaits its turn.

**Still open** for a revoked key, a dismissal, and what cannot wait. [turns.md](../turns.md) says which of those must stay, and why.

**Cost.** Protocol version 3. Those instructions wait for as long as the backlog lasts. Each due or held trade has entries in two more tables, and a night's first transfer has them filled.

**Test.** The ledger's scripts `contests` and `limits`, `TestTheSameHoldsWhenInstructionsContestTheBacklogsPositions` and `TestTheSameHoldsOnATightDay`. The script `overtaking` now runs in protocol version 2, unchanged. `TestARevocationInABacklogSparesATradeThatWasDue` is expected to fail.
