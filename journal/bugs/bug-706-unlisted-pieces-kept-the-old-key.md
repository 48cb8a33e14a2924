# Bug 706: `bucket reencrypt` left pieces under the old key

**How it showed.** An independent model-run test of the operator's tools found it, on SeaweedFS with versions. After 1,500 pieces had been deleted, the command succeeded with 3 of 12 objects unchanged.

**The cause.** That store counts deleted objects against a page, and then says that the listing is complete. The command knew only the listing.

**The fix.** It also takes the pieces that the checkpoints name.

**The cost.** It reads the manifests once more. Those it still finds only by a listing, so the manual warns of such stores.

`TestPiecesThatTheStoreDoesNotListAreEncryptedAgainToo`.
