# Bug 71: a revoked key still read later blocks, and a thief's serial blocked an operator's new key

**Found by.** The review of the clients and the API, and the review of changes of stake, keys and versions.

**How it showed.** An observer that read slowly got blocks from after its permit had ended. And a thief could "replace" an operator's key with the same key under a serial a week ahead, so that the operator's real new key was refused as a replay.

**Cause.** A feed ended at the height at which the relay noticed. An operator's amendment could name the key that it had, and `replace-key` always took its serial from the clock.

**Fix.** A feed ends at the height at which the key was replaced or the member suspended. An operator's amendment must name a new key, a revocation retracts one that waits, and `replace-key` takes a serial above the last.

**Cost.** A checkpoint has the height of each member's suspension.

**Test.** `TestASlowReaderGetsNoBlockAfterTheOneThatEndedItsPermit`, `TestAThiefsSerialKeepsNoOperatorFromReplacingItsKey`
