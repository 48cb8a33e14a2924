# Bug 515: a standby never finished a large checkpoint

**Found by** an independent model-run test of storage and catching up.

**How it showed.** With a million positions, a standby saved no checkpoint while its twin saved 32.

**Cause.** It ends a round of catching up at every block. Each end dropped all pieces that no checkpoint listed yet, and so those of the checkpoint that was being saved.

**Fix.** Pieces are dropped only after the first round, and after one that has fetched some.

**Test.** `TestCatchingUpOnBlocksLeavesACheckpointThatIsBeingSaved`
