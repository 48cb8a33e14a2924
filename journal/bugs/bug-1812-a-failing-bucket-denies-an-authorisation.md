# Bug 1812: an archive whose bucket failed said `not_found` of an authorisation that it had

**Found by** an independent model-run test of the fix of bug 1810.

**Cause.** The search by ref passes over a bucket that fails or is slow, and over a block that can't be read. `GetAuthorisation` took what was left for the whole.

**Fix.** Before an archive with a bucket denies a ref, it asks the bucket again, minds any failure, and searches once more. It does so for an unused ref too, and on the caller's own share of lookups, so a caller can't learn of a ref by spending that share. Any block that can't be read now gives `unavailable`.

The command still said `not_found` after that, since the client gave the last node's error, which was that of a relay without the block. It now prefers any node's `unavailable`.

**Cost.** A denial takes a lookup in the bucket. If the bucket gives a ref's index page and then fails for its block, `unavailable` tells a stranger that the ref has been used.

**The other calls,** by reading. `GetStatus` and `Submit` never count a bucket as proof that a ref is unused. Blocks, history and books say `unavailable` in an outage. `GetAdmission`, `GetStatement`, an observer's feed and the console say `not_found` for what they can't read, but as "this node lacks it, so ask another". We changed `GetAdmission` and took that back: clients never read its `not_found` as "not admitted", and a gateway goes on by the member's number after it, where `unavailable` would have stopped its queue for the whole outage.

A later model-run test asked a real relay that had started from a checkpoint, and found no wrong answer. For an admission that it lacked it gave `not_found`, and named the archive. For a member that was never admitted it gave an empty answer, as the archive did. `GetStatement` gave `not_found` only for a later page of a checkpoint that it doesn't keep. The console said that the block is final but not kept there, or that it can't tell. The observer's feed was only read: an observer then follows another relay.

**Tests.** `TestAFailingBucketFailsTheSearchForAnyRef`, `TestARelaysDenialDoesNotHideThatTheArchiveCannotTell`, `TestANewArchiveAndANewObserverStartFromABucket`.
