# Bug 1498: a liar can stall a restart, and signers take the drafter's word for the fork

**Open.**

**How it showed.** A model-run review of the known issues found it by reading. Two tests of the drafting code now reproduce it. It has not been played on real processes.

- A halt file names a batch that its relay doesn't have, and the draft goes on from above it. No ledger could reach that base, so it would take a second restart.
- A drafter cuts the lowest hashes off the kept list. The signers' check passes, the restart counts as traced, and it keeps the other chain's blocks below the list.

The desks' wait is the drafter's word too: it is a plain field of the file, and `--wait` sets it.

**The cause.** A halt file has only the hashes of what its relay holds. The restart's file proves the base and its ancestors, but not where a lost chain joins them.

**What it would take.** Halt files with the batches above the other ledgers, and the lost chain's headers in the restart's file. A drafter could still leave a loss out altogether, so each signer should draft from the same files, and compare.

Both were worked out, and not built. The block that the liar names has its certificates, so to go on from below it is a loss, and the draft can't tell a sole honest holder from a liar. Batches in halt files would show the operators members' instructions. Lost headers in the file would stop only a drafter who cuts the list and leaves the rest as it is, and release 0.3 could not install such a file. Since bug 1491's mark, a list that is merely cut no longer counts as traced. The test's drafter moves the mark too.

**Tried.** A draft that believes a batch only if two relays name it passes the liar's test, and the simulator's restarts that keep every receipt. It was taken out again. It treats a sole honest holder as that test's liar, so it asks the operators to declare a loss of receipts that could be kept, which is worse than a second restart. And a liar can still name a whole ledger, and withhold that.

`TestADraftDoesNotRestOnABatchThatARelayOnlyClaims` and `TestSignersNeedNotTrustTheDrafterForWhereTheChainsParted` are expected to fail.
