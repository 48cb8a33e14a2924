# Bug 1440: the agent took secrets that everyone could read

**Found by** an independent model-run test of rights.

**How it showed.** A `secrets.key` that was restored in the mode 644 was used without a word.

**Cause.** It was not read as a key file.

**Fix.** It is, so the agent refuses that mode, as for any other key.

**Test.** `TestSecretsThatOthersCanReadAreRefused`.
