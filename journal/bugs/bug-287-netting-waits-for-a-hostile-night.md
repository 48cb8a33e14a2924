# Bug 287: a trade that is in no funded set waits for a hostile night

**Known issue.** As a business day starts, a member that fills its spare room makes such a trade of a stranger's up to 304 s late, and ten members 596 s. The aims are 4 and 10 s. No ending changes.
That is any trade whose position would be left with less than it owes, also to trades of later days, and any chain or circle with a sender that is not small.

**Cause.** The clock finishes one moment before the next, and one payment out of the hostile night could decide that trade's ending.

**Mended in part.** A chain or circle that is funded as a whole no longer waits. [funded-sets.md](../funded-sets.md#options) has that, and why no quota mends the rest.

**Test.** `TestOneHostileMemberAtMidnightDelaysAStrangersContestedCircleByAtMostFourSeconds`, with a sixteenth of the room. `BenchmarkHostile/one-at-midnight` has all of it.
