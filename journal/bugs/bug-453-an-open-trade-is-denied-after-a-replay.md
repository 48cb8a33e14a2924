# Bug 453: an open trade is denied after a replay

An independent model-run test of the gateway found it. After a replay, requests about an older open trade or market claim got `NRGN`, and it settled.

**Cause.** A replay didn't load the open trades. The answer 'open, with no receipt' was read as 'unknown', and a claim's hold went ahead without its payer's number.

**Fix.** A replay begins as a new gateway does, with the list of open trades, so it knows their links too. A trade's entry goes back to no status when the replay comes to its first step. A request about a trade without an entry turns to that list as well.

**Cost.** A listing of the open trades, before a replay reads any message.

**Test.** `TestATradeWhoseStepsArePrunedCanBeStopped`, `TestAReplayKnowsTheLinksOfOlderTrades`.
