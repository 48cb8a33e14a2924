# Bug 533: a migration dropped the founders' addresses

**How it showed.** An independent model-run test of the operator's tools found it. A validator that had joined without a list depended again on its peer in `peers.join`.

**The cause.** The new `data/` got only a signing record.

**The fix.** It gets `founders` too.

**The cost.** None.

`TestAHomeKeepsTheFoundersAddressesAndLosesTheOldChainsHandovers`.
