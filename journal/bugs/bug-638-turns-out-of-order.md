# Bug 638: later instructions changed the endings of those that waited

**Found by** an independent model-run test of the fixes of bugs 415 and 632, which caused it.

| How it showed | Cause | Fix |
|---|---|---|
| A second repayment paid, and took the bond away | A later cancellation of the first went ahead, as its record time had not come | Every cancellation of a payout awaits its turn |
| A payment took a coupon's cover | The coupon's bound left out an issue that waited | It then has no bound |
| A later trade took a waiting one's room | Those that wait counted only against the share | They count against each of the member's limits |
| A funded trade was 24 s late | An issue that waited counted against its receiver | It counts against its signers |

**Cost.** More instructions wait in a backlog.

**Test.** The ledger's script `contests`.
