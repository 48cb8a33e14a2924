# Bug 64: a leaked network key took its validator offline after it had been replaced

**Found by.** The review of changes of stake, keys and versions.

**How it showed.** A retired validator put another's old network key in its own row. The other's node, which still had that key's file, started again as the thief, and said that it had retired.

**Cause.** A node took the first row that had any of its keys for its own. Nothing said which row a key was meant for.

**Fix.** A key that `rotate-keys` draws now names its validator in its file, and fits no other row. A first key, which is drawn before there is a row, fits only the row that began with it. Only vote keys count, newest first.
`rotate-keys` goes by the same rule: it too had taken the first row that fitted.

The first fix asked for the row's vote key too, and missed a thief with both secrets of a key that was never used. The second kept the row in `data/index`, which could be lost. That file is gone.

**Cost.** A key's file may have the field `validator`.

**Test.** `TestAValidatorKeepsItsPlaceWhenAnotherTakesItsLeakedKey`, `TestAValidatorKeepsItsPlaceWhenAnotherTakesAKeyThatItNeverUsed`, `TestAValidatorThatHasLostItsDataDoesNotTakeAThiefsPlace`
