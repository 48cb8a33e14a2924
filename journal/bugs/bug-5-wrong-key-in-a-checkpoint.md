# Bug 5: a sound checkpoint was restored with a wrong key

**Found by.** The review of the ledger's rules.

**How it showed.** A ledger node that restarted while a notice of a new key stood could come back with other bytes for that key. It halted a checkpoint and a half later, and again after every restart.
It happened when the key ended within the last ten bytes of the decoder's buffer, which any member could arrange.

**Cause.** The decoder's `take` returned a slice of its buffer, and the next read refilled the buffer before the key had been copied.

**Fix.** `take` returns a copy, so no caller can make that mistake. Only the accounts' identifiers, of which there are millions, still borrow the buffer, and each is used before the next read.

**Test.** `TestANoticeSurvivesACheckpointWhereverItLies`, `TestALedgerNodeThatRestartsDuringANoticeFollowsTheChain`
