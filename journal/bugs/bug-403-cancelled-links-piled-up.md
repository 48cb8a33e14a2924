# Bug 403: links and cancellations stopped the network

**Found by** an independent model-run test of the ledger's rules.

**How it showed.** 3,000 linked and cancelled payments, and 80,000 holds and releases, got every ledger node killed as hung.

**Cause.** A link back stays until the block's end, so the size of a group didn't bound them. Each change refiled them all.

**Fix.** A trade with 16 links takes no more, and unchanged links aren't refiled.

**Cost.** Protocol version 3.

**Test.** The ledger's script `bug-403`.
