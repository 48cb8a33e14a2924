# Bug 453: an open trade is denied after a replay

An independent model-run test of the gateway found it. After a replay, requests about an older open trade or market claim got `NRGN`, and it settled.

**Cause.** The answer 'open, with no receipt' was read as 'unknown'. A claim's hold went ahead without its payer's number.

**Fix.** The gateway then looks in the list of open trades, and a claim's hold waits for the answer.

**Cost.** A listing of the open trades. The test has no claim.

**Test.** `TestATradeWhoseStepsArePrunedCanBeStopped`.
