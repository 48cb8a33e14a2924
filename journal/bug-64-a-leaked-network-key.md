# Bug 64: a leaked network key took its validator offline after it had been replaced

**Known issue.** If a thief has put one of a validator's unused keys in its own row, and the validator then loses `data/index` or its newer handovers, it can take that row for its own, and stay there. Destroy the file of a leaked key once the chain no longer names it for you, and restart.

**How it showed.** A retired validator put another's old network key in its own row. The other's node, which still had that key's file, started again as the thief, and said that it had retired.

**Cause.** A node took the first row whose network key it held for its own.

**Fix.** It must also hold that row's vote key, or a former one.

The first fix missed a thief with both secrets of a key that the victim holds and has never used. Then two rows fit. So a validator now keeps its index in `data/index`, and stays in that row while it fits. If it loses its data directory, it takes the first row that fits, so destroy the file of any key that has leaked.

**Test.** `TestAValidatorKeepsItsPlaceWhenAnotherTakesItsLeakedKey`, `TestAValidatorKeepsItsPlaceWhenAnotherTakesAKeyThatItNeverUsed`, and for what is open `TestAValidatorThatHasLostItsIndexDoesNotTakeAThiefsPlace`
