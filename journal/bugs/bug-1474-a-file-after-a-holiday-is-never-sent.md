# Bug 1474: after a new holiday, a large file of like trades is never sent

**Open.** No fix has been tried yet.

**Found by** an independent model-run test of the limits.

**How it showed.** 30,000 sides that differ only in their common refs were due on a day that became a holiday. `submit` of the other sides was still computing after 240 s.

**Cause.** `nearmiss.Index.Find` compares each line with every waiting side of the same members, bond and quantity. `usedAmong` also makes all its calls within one `--timeout`.

**A likely fix.** Key the whole index by the accounts and the common ref too, with a second look among the sides that give none.

**Test.** `TestFindingASideAmongLikeOnesComparesFew` is expected to fail.
