# Bug 721: the manual's way on from backups undid later receipts

**How it showed.** An independent model-run test of the fix of bug 703, which caused it. Four relays were restored from backups after which the chain had moved. With `signing.tar` and overrides it went on from there, without a transfer that had been confirmed.

**The cause.** The new step didn't say that it is safe only for the chain's very last block. No node can check that, since all have forgotten the rest.

**The fix.** The manual allows it only then, says how to find out, and says that the chain must otherwise stay stalled. No program changed, so there is no test.

**The cost.** A network that is restored from older backups still has no way on, even with an observer's later copy. That is what remains of [bug 703](bug-703-a-restored-network-stalled.md).
