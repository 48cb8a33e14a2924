# Bug 84: a sound ledger node was taken for hung

**Found by.** The review of changes of stake, keys and versions.

**How it showed.** `tidelab sim --changes --seed 93001752` failed with "v2's ledger node is taken for hung, and is not".

**Cause.** The ledger node was stopped, and four looks counted against it. Then its validator was paused too, and both were let go together. The ledger node answered and went to sleep, and the next look came before the validator had read that answer. It was the fifth.

**Fix.** The looks that found a process stopped are forgotten once it is let go.

**Test.** `TestOnlyAProcessThatDoesNothingIsHung`
