# Bug 1984: after a restart, the repeat of an open trade without a key was undecided for good

**Found by** an independent model-run test of the fixes to restarts. An earlier fix of this release caused it. No release had it.

**How it showed.** On a network that had ever been restarted, a repeated `cosign --submit` of an open trade had status 3 each time.

**Cause.** Without a key, the client asks whether a trade is still open by submitting it again. That call named no restart, so nodes refused it.

**Fix.** It names the restart, as the stream does.

**Test.** `TestAfterARestartNothingIsSentWithoutItsHoldOrBeforeItsFunds`
