# Bug 482: a running node never read a new passphrase

**Found by** an independent model-run test of authority and keys.

**How it showed.** After `encrypt-key`, a validator dropped out at its next rotation, and an observer within minutes.

**Cause.** Key files were read again, and the passphrase only once.

**Fix.** Passphrase files are read again with each key. Still open: a validator whose new keys came into force without their file needs a restart to read it.

**Cost.** Nothing.

**Test.** `TestARunningProgramFollowsANewPassphrase`.
