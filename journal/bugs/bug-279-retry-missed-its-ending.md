# Bug 279: a retry of a trade was never answered

**Mended.** In a night on 2,000 validators, one row of 1,250,000 had no answer: the repeat of a buyer's side, sent about when the block with its ending became final.

**Cause.** We found it by reading, and have no trace of that run. The tail had begun on that block, so the ending was left to the relay. A relay that was a block behind would send the older step. The client then took the trade for open, forgot the relay, and waited on a tail that had passed the ending. A liar could have done the same on purpose.

**Mend.** An item knows from which height its tail has seen everything under its ref. While its newest step is no newer, relays must follow it, as they do for a caller without a tail. A retry of what the client still awaits inherits that height, so it costs nothing.

**Price.** A desk that restarts and submits its open trades again has them followed by relays, and sent again when those fail.

**Test.** `TestARetryThatIsShownAnOldStepStillGetsItsEnding`, which fails without the mend.
