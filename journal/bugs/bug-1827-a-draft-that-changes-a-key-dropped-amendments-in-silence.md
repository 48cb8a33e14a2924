# Bug 1827: A draft that changes a key dropped amendments in silence

**Found by** an independent model-run review of the fix of bug 1508.

**How it showed.** After `replace-key --draft` and `cosign --submit`, a waiting list of operators with the old key was gone. With `--cancel-waiting` so was an upgrade that needed its approval. Nothing was said.

**Cause.** The check of bug 1508 ran only if `replace-key` itself sent.

**Fix.** `cosign --submit` names what the instruction ends at once. It refuses a routine change without `--drop-amendments`, and only warns of a revocation. A routine change leaves an upgrade alone until `--operator-only` changes the table, and that refuses already.

**Cost.** Up to 5 s if no node says what is under way. It then goes on unchecked, as `replace-key` does.

**Test.** `TestADraftThatChangesAKeyDropsNoAmendmentInSilence`
