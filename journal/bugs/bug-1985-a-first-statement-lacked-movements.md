# Bug 1985: a new gateway's first statement lacked movements of the period that it stated

**Found by** the model-run record of the last check. Release 0.3 has it too.

**How it showed.** The first `camt.053` lacked the entries of its first second, so its opening balance was not that of the time which it gave.

**Cause.** A gateway without a state reads on from the height of its listing of open trades. But it dated its period by a block that it had read before that listing.

**Fix.** The period begins just after the time of the listing's block. The first fix left it a millisecond early when no block had come between, as an independent model-run test found. The manual now says when a new gateway begins to report.

**Test.** `TestANewGatewaysFirstPeriodBeginsAfterTheBlocksThatItSkips`
