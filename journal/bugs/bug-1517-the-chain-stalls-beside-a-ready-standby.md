# Bug 1517: the chain stalls beside a ready standby

**Found by** a model-run review of the known issues, by reading. The test confirms it for a cut.

**How it shows.** A ledger node that is cut off from its peers, and still answers its validator, stays active. If the chain needs it, no receipt comes, while `tidewater_standby_ready` is 1. So bugs 532, 612, 616 and 637 are back. By reading, the same holds for one that is very slow and still answers.

**Cause.** `Twins.review` goes by silence alone: see [the rule for twins](../twins.md).

**Fix and cost.** By [the third design](../twins.md#third-design-shared-work), one that is cut off, outdone or stuck gives way too.

**Tests.** `TestADeskGetsItsReceiptIfEitherTwinOfEachRelayCanWork`, `TestAStandbyTakesOverFromALedgerNodeThatIsCutOffFromItsPeers`, `TestWhenALedgerNodeThatKeepsItsPulseIsReplaced`
