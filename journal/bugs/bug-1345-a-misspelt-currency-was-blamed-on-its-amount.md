# Bug 1345: a file's misspelt currency was blamed on its amount

**Found by** a model-run trial of files as users save them.

**How it showed.** With the currency `USD.`, `submit` said that the amount `12.50` "has more decimals than the 0 of USD.". Nothing was sent.

**Cause.** An amount is read by its currency's decimals, before the currency is checked. Anything but three characters has none.

**Fix.** The currency is checked first. The same trial showed `line 1: : toml: …` for a fault outside any setting, and the empty name has gone.

**Test.** A line of `TestEveryBadLineIsNamed`, and one in `cmd/tidewater/profile_test.go`.
