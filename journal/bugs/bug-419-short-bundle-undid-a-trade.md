# Bug 419: a migration undid a confirmed trade

**How it showed.** An independent model-run test of the operator's tools found it. Netting settled a trade in a closing block. The archive had stopped one block before it. Every home took its bundle, and the trade lapsed on the new chain, though its receipt verified.

**The cause.** The bundle's end was rounded up to a closing block that it lacked, and homes looked only above that height.

**The fix.** A home finds the bundle's last block by its hash, and refuses if its blocks or its votes show any outcome after that. The manual now says how converted homes go back (bug 424).

**The cost.** None. The genesis file has the same fields.

`TestAnOutcomeAfterTheBundlesLastBlockIsNoticedBelowTheNewChainsFirstHeight`.
