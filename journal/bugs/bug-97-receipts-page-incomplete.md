# Bug 97: the page on receipts was not enough to write a verifier that refuses what ours does

**Found by.** The review of the verifiers.

**How it showed.** A verifier that followed the page accepted 130 genesis files and 18 sealed handovers that `tidewater verify` refuses. One had a `check_stake_percent` of 0, with which any validator makes an execute certificate.

**Cause.** The page gave the formats, and left out what makes a table valid.

**Fix.** [It lists](../../docs/specification/receipts.md#what-makes-a-table-valid) the parameters' ranges, and every other reason to refuse a genesis file or a handover. It says which of them a receipt's truth rests on, and the TypeScript verifier now checks those.

**Test.** `TestThePageOnReceiptsGivesTheRangeOfEveryParameter` holds the ranges to the code. The other reasons were only read against it.
