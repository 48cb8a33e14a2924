# Bug 977: a seller could use up the followers that a run lists for its buyer

**Found by** a model-run review of protocol version 4, before its release.

**How it showed.** A seller had eight held payments `after` its side of a matched trade. The buyer's one `top` payment `after` its own side then lost its cover to a `normal` one.

**Cause.** A run looked at eight followers for a whole unit, the seller's first.

**Fix.** Each ref of the unit has eight. Further down a chain, a follower's two sides still share what is left, which is part of [bug 975](bug-975-976-a-follower-can-still-lose-its-cover.md).

**Test.** The case "behind a counterparty's" of `TestARunLeavesItsCoverToASeniorThatComesAfterOneOfItsTrades`.
