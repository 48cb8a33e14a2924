# Bug 481: keys that were not ready blocked all others

**Found by** an independent model-run test of consensus.

**How it showed.** A second validator's rotation was not in force after 404 heights.

**Cause.** After its turn an amendment went to the back of the queue, but the next change took up to 16, and so took it again.

**Fix.** From version 3, after a turn in vain each amendment of that track gets a change of its own.

**Cost.** While one stays unready, each of the others may wait a turn for it.

**Test.** `TestKeysThatAreNotReadyHoldUpNoOtherKeys`.
