# Bug 1186: the audit let an open trade end as expired

**Found by** a model-run comparison of the audit with [the Python replay that it replaced](../audit.md#one-set-of-rules), on randomly doctored lines of one record.

**Cause.** Only an instruction's entry can expire. The replay knew that, but the audit took `expired` from any trade past its give-up time. That also skipped its checks of a first try and of the time, so a node could have dropped a covered trade unnoticed. No node did.

**Fix.** An ending that follows a step, or comes from the clock, can't be `expired`.

**Test.** The doctored record "expired, though it had entered".
