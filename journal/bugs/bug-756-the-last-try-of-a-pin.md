# Bug 756: an old PIN file locked a token in three runs

**Found by** a model-run test with a module that counts tries as a real token does.

**Cause.** A process tried a wrong PIN only once, but each new process tried it again, even when the token showed `CKF_USER_PIN_FINAL_TRY`.

**Fix.** The last try is only for a typed PIN, or for a file whose time of change differs from when this machine saw it refused. A hash of the refused PIN would be more exact, but a short PIN is easily found from its hash. Without the note in the cache the try is kept, so no safety rests on the cache.

**Test.** `TestATokensLastTryIsOnlyForAFileThatHasChangedSinceItWasRefused`.
