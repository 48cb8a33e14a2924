# Bug 480: `cosign` counted worthless signatures

**Found by** an independent model-run test of the desks' commands.

**How it showed.** It said that nobody had yet to sign a draft whose amount had been edited, or one of whose signers was no longer an operator.

**Cause.** It checked no signature.

**Fix.** It takes both kinds off the draft. Offline it knows only the genesis file's keys, and says whose signatures it could not check. The approvals inside an amendment are checked only by the network.

**Cost.** Nothing.

**Test.** `TestCosignCountsNoSignatureOfOtherTerms`, `TestAFormerOperatorsSignatureSpoilsNoDraft`.
