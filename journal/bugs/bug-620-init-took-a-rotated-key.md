# Bug 620: `init` took a key that had voted, after a rotation or a migration

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After `rotate-keys` or `migrate`, and a lost disk, `init` gave the key an empty signing record. No conflicting vote was shown.

**Cause.** The mark of bug 479 goes by the key's file and the chain, and only `init` writes it.

**Fix.** Those two need no mark. `init` refuses a keyring that has a rotated key, and a founder of a migrated chain, whose record only `migrate` may begin.

**Test.** `TestAKeyThatHasBeenRotatedOrMigratedCountsAsUsed`
