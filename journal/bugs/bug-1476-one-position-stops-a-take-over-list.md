# Bug 1476: one long name or large position stops a whole `take-over-list`

**Found by** independent model-run tests as a user and of the limits.

**How it showed.** An account of 35 characters fails the command, whatever the prefix. A position of 10^18 or more gives a line that has `submit` refuse the whole file.

**Cause.** `takeOverList.write` returns at the first name that is too long, and writes one line for each position.

**Fix.** Such a name is cut, and ends in 64 bits of its digest. Such a position takes several lines.

**Test.** `TestATakeOverListHasEveryPositionInLinesThatSubmitTakes`. Both cases pass.
