# Bug 57: a restart loaded gigabytes of junk, and charged it to honest relays

**Found by.** The review of the mempool.

**How it showed.** One relay sent replays within its quota. A victim that held 6 MB of them held 145 MB after a restart, with blocks of 1 MiB. And after a restart of all relays, a transfer that was sent to the relay which the junk named as its batcher took 23.8 s to reach a block.

**Cause.** The pool forgets such batches in seconds, but the store keeps them for 512 heights, and a restart loaded them all. It believed the batcher that each named. It also took all their instructions for fresh, so they stood in their members' lines.

**Fix.** A restart loads the newest batches, as far as one quota has room, charges them to no relay, and looks up which instructions are replays. That alone would be unsafe, since a ratified block may name an older batch that no other honest relay has.
So every fetch also reads the relay's own store, as it makes its first request.
The first fix read it only once, and so lost a batch whose key the ledger had yet to reach. Reading it once for each final block still lost one whose key came during its check. So it is read again whenever one of the block's batches has been dropped.

**Cost.** A restart looks up each instruction that it loads. Restored batches are kept for 4 rounds and not 16, and a relay lists one of its own again only once a desk has sent it an instruction in that batch. Desks do, since the restart has ended their streams.

**Today.** [Lanes](../lanes.md) have replaced this mempool's claims, tabs and quotas.

**Test.** `TestAStoredBatchIsReadAgainOnceItsKeyIsKnown`, `TestARestartedRelayServesWhatItStored`, `TestTheOnlyHolderOfARatifiedBlocksBatchFindsItOnItsDisk`.
