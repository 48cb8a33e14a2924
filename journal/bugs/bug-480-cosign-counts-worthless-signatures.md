# Bug 480: `cosign` counted worthless signatures

**Found by** an independent model-run test of the desks' commands.

**How it showed.** It said that nobody had yet to sign a draft whose amount had been edited, or one of whose signers was no longer an operator.

**Cause.** It checked no signature.

**Fix.** It refuses a draft with a signature that is not of its terms, and takes former operators' signatures and approvals off. Offline it knows only the genesis file's keys, so a draft now carries each signer's public key. That shows an edit. It doesn't show a forger who signs anew with a key of its own, so `cosign` names the signers that only the network can vouch for.

**Cost.** An older `cosign` refuses a new draft, for its field `key`.

**Test.** `TestCosignCountsNoSignatureOfOtherTerms`, `TestAFormerOperatorsSignatureSpoilsNoDraft`.
