# Bug 1550: an allegement gives a settlement date that its side lacks

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A side with no dates was alleged as due today. A `sese.023` for today was then told that the other side had another date.

**Cause.** `SttlmDt` is mandatory, and the allegement filled it with the date of the block.

**Fix.** It has the proprietary code `NONE`. The status of a near miss says that the other side has no date, and what to do. A `sese.023` still needs a date, so only a command matches such a side as it stands.

**Test.** `TestAnAllegementGivesNoSettlementDateThatItsSideLacks`.
