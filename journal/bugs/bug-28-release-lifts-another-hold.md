# Bug 28: releasing one instruction lifted the hold of another

**Found by.** The review of the ledger's rules.

**How it showed.** A custodian instructed both sides of a trade between two of its clients, each on hold. It released one, and the trade settled.

**Cause.** A `HOLD` or `RELEASE` acted on every side that its sender had signed for.

**Fix.** If one member has instructed both sides of a matched trade, it acts only on the side of the instruction that it names.

**Test.** `TestReleasingOneInstructionLeavesTheOtherOnHold`
