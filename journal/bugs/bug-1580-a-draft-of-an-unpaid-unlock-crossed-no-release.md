# Bug 1580: a draft of an unpaid unlock crossed no release

**Found by** an independent model-run test of the agent's log.

**How it showed.** `cosign` refused release 0.3's signed draft of `unlock --unpaid`, and release 0.3 refused the new one.

**Cause.** The fix of bug 1424 wanted the field `unpaid` in every draft, and wrote it.

**Fix.** A signature covers the lack of a secret, so a signed draft neither needs the field nor gets it, as in TypeScript. An unsigned one still does.

**Test.** `TestASignedDraftOfAnUnpaidUnlockIsAsTheLastReleaseHasIt`.
