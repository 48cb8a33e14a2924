# Bug 482: a running node never read a new passphrase

**Found by** an independent model-run test of authority and keys.

**How it showed.** After `encrypt-key`, a validator dropped out at its next rotation, and an observer within minutes. A validator whose new keys came into force without their file never read that once it was there, and said `voting` meanwhile.

**Cause.** Key files were read again, and the passphrase only once. A missing key was looked for only after a final block, and without that key a validator gets none.

**Fix.** Passphrase files are read again with each key. A missing key is looked for every second, and a validator that lacks the key in force doesn't say `voting`.

**Cost.** Nothing. A passphrase that came from a terminal, a pipe or systemd can't be read again, so such a node still needs a restart, as `encrypt-key`'s help says.

**Test.** `TestARunningProgramFollowsANewPassphrase`, `TestAValidatorThatGetsNoBlocksFindsTheKeyThatItLacks`.
