# Bug 1427: after the evening's change of day, a pacs.009 had the day before

**Found by** an independent model-run test of a custodian's week.

**How it showed.** With a change of day at 18:45, a trade for the 11th was paid with the date of the 10th.

**Cause.** The date was that of the agent's own clock, in its own zone.

**Fix.** It is the network's business date at its newest block. That is the date on which the trade locked, unless the agent is late, when a past date would only be rejected.

**Test.** `TestEachDealIsPaidOnceAndItsBondsFollowTheMoney`, whose networks have a date that no clock has.
