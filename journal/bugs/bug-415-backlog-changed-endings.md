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

**The rest is a rule:** revocations, dismissals, registrations and refusals for lack of room act in their own block. The proofs assume three things: a block's work is bounded, so a backlog can outlast any number of blocks; memory is bounded; and a receipt is never taken back. [turns.md](../turns.md) has the design.

| Case | Verdict | Why |
|---|---|---|
| A revoked key | Must stay | Take a trade that is due before the revocation, and whose cover depends on the whole backlog. An idle ledger may settle it. A busy one can't know that before the revocation's receipt, which is due within 10 s. So it must settle the trade after that receipt, or hold the receipt back, or give another ending. The manual promises that nothing of the key's settles after the receipt |
| A dismissal | Must stay | The same, with a payout whose cash depends on the backlog |
| No room to wait | Must stay at some number | Each block can bring more payments whose endings depend on the backlog. The ledger can't keep all, so it must answer one before it knows, or give that one no outcome and have it sent again. Then it counts as of a later block, which can change its ending too |
| A ninth payout | Must stay at some number | The same. That the number is eight is our choice, since each payout that waits must follow every transfer of its bond |
| An immediate side's room | Can be mended, at a price that we refused | See below |
| `REGISTER`, and an asset's first issue | No proof, and not tried | If they waited, so would every later instruction in that asset |

To refute the first two, give a fourth choice. Neither covers a trade that the ledger could have judged without the backlog.

We tried letting an immediate side await its turn whenever it gets no spare room. Its case then passes, and so do the scripts. But a member has none for such sides once 32,768 of its night's trades are there. So every first side of its immediate trades would wait for the whole night, against the brief's 10 s, to spare it a refusal that comes only if its share is full too. We did not keep that.

**Cost.** Protocol version 3. Those instructions wait for as long as the backlog lasts. Each due or held trade has entries in two more tables, and a night's first transfer has them filled.

**Test.** The ledger's scripts `contests` and `limits`, `TestTheSameHoldsWhenInstructionsContestTheBacklogsPositions` and `TestTheSameHoldsOnATightDay`. The script `overtaking` now runs in protocol version 2, unchanged. `TestWhatActsInItsOwnBlockDoesNotWaitForABacklog`, `TestAnImmediateSideTakesTheRoomThatItsOwnBlockHas` and `TestARegistrationActsInItsOwnBlock` test the rule, on the cases that were expected to fail before.
