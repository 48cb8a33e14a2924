# Bug 1820: `hold` refused one's own number as `--target-sender`

**Found by** an independent model-run test of the operators' refs, as a lead.

**How it showed.** `hold --target-sender` with the key's own member was refused as malformed, though `cancel` and `release` take it.

**Cause.** The encoding leaves out a sender that is the member itself, and the command did that only for those two kinds.

**Fix.** It does so for every request. That costs nothing.

**Test.** `TestAHoldMayNameItsOwnMemberAsTheTargetsSender`.
