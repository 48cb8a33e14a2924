# Bug 107: a desk got no receipt through an observer whose permit was changing

**Found by.** The test suite.

**How it showed.** Once, in a run of the whole suite, a test waited a minute in vain for the receipt of the instruction that replaces the permit's key. It did not show again in 120 runs on busy cores.

**Cause.** A relay sent the block that ends a permit only on a stream that was open already. An observer gives up a stream that is late, and every stream after a minute or two. If it was between streams, no relay would admit it again, and its desk waited for good.
Breaking the stream at that moment gives the same symptom every time. We infer that this is what happened in that run, which left no trace of its streams.

**Fix.** A relay admits a permit that has ended if the observer is under 180 heights behind and still lacks that block. It sends no later block, as before.

**Cost.** For about three minutes, a key that has been replaced can still read those of the last 180 blocks that came before its end. A stream that was open could already be read for as long.

**The test's own race.** It failed once more, on busy cores. It had sent the replacement to the relay as well, and we can make it fail so by delaying the desk for 5 s: the permit has then ended, and the observer rightly answers no desk. We infer that this happened. Now only the observer passes the replacement on.

**Test.** `TestAnObserverWithNoStreamOpenStillGivesTheReceiptThatEndsItsPermit`, `TestAPermitThatHasEndedGetsOnlyTheNewestBlocksUpToItsEnd`, `TestAnObserverIsAdmittedOnlyByItsMembersCurrentKey`
