# Bug 518: one lost disk in an outage stops the chain

**Found by** an independent model-run check of the promises.

**How it shows.** If the quorum needs a validator that has just lost its disk, the chain stalls, even with 72% of stake connected. That validator may not vote until the chain has moved on.

No fix has been tried, and no test shows it.
