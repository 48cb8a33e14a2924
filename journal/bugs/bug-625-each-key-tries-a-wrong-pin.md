# Bug 625: each key of one HSM token tries a wrong PIN again

**Found by.** An independent model-run test of the clients.

**How it showed.** The test read it in the code, and SoftHSM bore it out: after a change of the PIN, two keys of one token each tried the old one. A few such tries lock a token.

**Cause.** Each key remembered only its own failure.

**Fix.** A process remembers which PIN a token has refused, for all its keys.

**Cost.** None.

**Test.** `TestTheKeysOfOneTokenTryAWrongPINOnlyOnce`.
