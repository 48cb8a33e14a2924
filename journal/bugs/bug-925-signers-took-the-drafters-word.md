# Bug 925: those who sign a restart had to trust whoever drafted it

**Found by** [a model-run review](../review-of-restarts.md).

**How it shows.** The model takes the base to be ratified, and nothing checked that. One operator could put any header into `restart.json`, with made-up results or a greater height, and any hashes as the kept blocks. `restart sign` then still said that no receipt is undone. A signed restart certifies its base, so false results would have had receipts, and a false kept block would have given up true ones.

**The fix.** The file carries a certificate of the base or of a descendant, and the headers from there down through the kept blocks. Every command that reads the file checks them. The restart's own bytes are unchanged: nodes and desks rely on the operators' signatures.

**Test.** `TestSignersNeedNotTrustWhoeverDrafts`.
