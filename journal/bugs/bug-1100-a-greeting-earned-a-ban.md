# Bug 1100: an honest leaf was banned for its greeting

**Found by** `tidelab sim rejoin` with short blocks, in 2 seeds of 12. It was never released.

**Cause.** A relay bans a stranger that sends it over 12 votes at once. But a leaf greets a new uplink with all its votes that are still needed, and a stall with many rivals leaves it up to 32.

**Fix.** A stranger may send 36.

**Test.** `TestValidatorsRejoinAStallOfShortBlocksAndNoneIsBanned`.
