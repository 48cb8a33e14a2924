# Bug 1853: without an archive the agent stopped paying once the ledger had forgotten its first refs

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** An agent had run since the first block, and reached only relays that prune. Once the ledger had forgotten a page of its refs, 99% of new locks stayed undecided with `CHECK_HISTORY`. Release 0.3 does the same.

**Cause.** The ref of a start or a `PAY` follows from the deal, so that none is made twice, and so it doesn't rise. Such refs need the member's list of used ones. The client began to read that only at first need, when its start was long pruned.

**Fix.** From its first sending for a member, on either network, the agent keeps that list up to date. Like any desk with such refs, it needs an archive once if it has lost its cache, or the member's history began before the relays' blocks.

**Cost.** One more feed, of keys alone, for each member that it signs for.

**Test.** `TestTheAgentReadsItsUsedRefsBeforeRelaysPruneThem`.
