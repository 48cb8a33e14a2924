# Bug 1785: every link is polled for congestion

Found by a model-run study of the profiles of a crowded day with 440 relays.

**How it showed.** A ledger node spent 4 to 6% of its time asking the kernel about its links.

**Cause.** Four times a second it made a system call for each link, to learn whether those to over half of the stake were congested.

**Fix.** It asks about the largest relays first, and stops once the rest can't change the answer. On that day's table about 56 of 440 decide it, while links are clear.

**Cost.** None: the answer is the same. With equal stakes only half of the calls are saved.

**Test.** `TestCongestionIsJudgedByAllStakeButOnlyTheLinksThatDecideItAreLookedAt`.
