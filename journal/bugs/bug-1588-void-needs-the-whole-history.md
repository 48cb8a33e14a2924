# Bug 1588: `void` needs the member's whole history

**Found by** a model-run review of a changed test. It was the cost of the second fix of [bug 1460](bug-1460-void-passed-a-settled-joint-trade.md), and release 0.3 doesn't have it.

**How it showed.** Once relays have pruned a member's oldest outcomes and no archive answers, `void` has status 3, though its own receipt is final. So it has for a member whose history takes longer to read than `--timeout`.

**Cause.** A key that signs together with its sender uses no ref. So only the whole history shows that no such trade has settled under the ref.

**Fix.** On a network that began in protocol version 5, [the ledger says](../joint-signatures.md) whether the member may have signed such a trade, and the history is read only then. That is if it has, or if the ref is no higher than one that it signed so long ago that the ledger has forgotten it. A member's own forgotten refs need the history too, though only its keys.

**A network that began earlier keeps the bug,** since its ledger knows nothing of the trades from before the upgrade.

**Test.** `TestVoidNeedsNoArchive`.
