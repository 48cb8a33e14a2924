# Bug 200: an archive banned an honest peer over a block that was itself false

**Found by.** A tester of the fix for [bug 161](bug-161-another-chains-blocks-in-a-gap.md), on real processes.

**How it showed.** An archive had taken another chain's blocks from a backup without signatures. It asked the honest archive for those signatures, banned it for each answer, and put off replacing the blocks for 70 to 100 s. A forged header from a peer with retired keys had the honest peer banned too.

**Cause.** Batches or outcomes that didn't match the header counted as a lie, even if the header could yet be replaced.

**Fix.** While a block is in doubt, such an answer counts as *unavailable*. No signatures are sought for a block in doubt if the next gap above it begins with a disowned block.

**Cost.** A peer that does lie about the batches or outcomes of a block in doubt, as most blocks of a long gap are, is left alone for a second and not banned. Its answer is still refused.

**Test.** `TestAnArchiveBansNoPeerOverABlockThatMayYetBeReplaced`, `TestAForgedHeaderGetsNoHonestPeerBanned`
