# Bug 64: a leaked network key took its validator offline after it had been replaced

**How it showed.** A retired validator put another's old network key in its own row. The other's node, which still had that key's file, started again as the thief, and said that it had retired.

**Cause.** A node took the first row whose network key it held for its own.

**Fix.** It must also hold that row's vote key, or a former one.

**Test.** `TestAValidatorKeepsItsPlaceWhenAnotherTakesItsLeakedKey`
