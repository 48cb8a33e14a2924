# Bug 1396: a relay that fell behind short blocks heard of no checkpoint

**Found by** a model-run review of the fix of [bug 1272](bug-1272-a-slow-relay-chases-short-blocks.md), which brought it in. It was never released, and no answer was wrong.

**Cause.** With short blocks only peers can say where the checkpoints are, and a relay asked them only while it had some request. Once consensus brought it every proof, and the mempool every batch, it had none. So a relay that replayed more slowly than the chain grew, as in a busy night, weighed no checkpoint until it was 128 heights behind. In the package's harness one fell 58 heights behind and asked for no manifest, where it had asked for ten before that fix.

**Fix.** With short blocks it asks its peers while it is over three heights behind, as one with no ledger does.

**Test.** `TestARelayThatFallsBehindShortBlocksAsksForACheckpoint`.
