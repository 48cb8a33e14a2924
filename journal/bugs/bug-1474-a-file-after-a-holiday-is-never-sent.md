# Bug 1474: after a new holiday, a large file of like trades is never sent

**Found by** an independent model-run test of the limits.

**How it showed.** 30,000 sides that differ only in their common refs were due on a day that became a holiday. `submit` of the other sides was still computing after 240 s.

**Cause.** `nearmiss.Index.Find` compares each line with every waiting side of the same members, bond and quantity. `usedAmong` also makes all its calls within one `--timeout`.

**Fix.** The whole index is keyed by the accounts and the common ref too, with a second look among the sides that give none. The case's 30,000 sides were then matched in 4 s, so the calls of `usedAmong` were left as they are.

**Test.** `TestFindingASideAmongLikeOnesComparesFew`. The case passes.
