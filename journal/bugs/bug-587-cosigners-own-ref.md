# Bug 587: a cosigner's request is answered for its own ref

**Found by** an independent model-run test of the fix of bug 582.

**How it shows.** A cosigner's `cancel` or `release` without `--target-sender` can succeed for an old trade of its own with that ref. Its `VOID` line looks as if it had worked. The cosigned trade goes on.

**Cause.** Neither `concludeRepeat`, which came with the fix of bug 500, nor `submit` has the check of `void`. A repeated `cancel` of a withdrawal that awaited approval also fails.

**Fix.** One `judge` (`cmd/tidewater/verdict.go`) decides for `void`, `VOID` lines, and a repeated `cancel` or `release`. It goes by the target's receipt, and fails if the member has cosigned another's instruction of that ref which has not ended as the command wants. This was the third bug in those checks, after 474 and 582, since each command had its own.

**Cost.** One listing of open trades for each such command or file. If a member's own ref has such a namesake, a repeated request succeeds only if both runs have the same `--ref`.

**Test.** `TestNoCommandTakesAMembersOwnRefForAnOpenTradeThatItHasCosigned`. Since [cosigners have refs](../cosigners-refs.md), only open trades are looked for. `TestACancelThatIsRunAgainAnswersAsTheFirstWould`.
