# Bug 929: a restart claimed to withstand over a third of liars, and an old draft cut the desks' wait

**Found by** [a model-run review](../review-of-restarts.md).

**How it shows.** With all stake halted it said that no receipt is undone unless over 66.7% has lied. The model needs under a third to be faulty, since more can make a fork. And a `restart.json` that was left from a rehearsal gave its long-past deadline to the real draft, so desks got no time.

**The fix.** The share is at most a third. An earlier deadline is kept only if the base is older than the earlier draft.

**Test.** `TestARestartEndsAStallAfterAHaltByMistakeWasTakenBack`.
