# Bug 492: `submit` said "did not settle" of a trade that mostly did

**Found by.** An independent model-run test of a desk's commands.

**How it showed.** 1,000 of 1,100 bonds settled, and the rest was cancelled. The file, sent again, gave "1 refused".

**Cause.** `submit` went by the outcome alone.

**Fix.** Such a line is `partly settled`, with what has moved. So is a repo that ended after it opened. Single commands add the same words to their refusal.

**Cost.** None.

**Test.** `TestSubmitSaysWhatHasMoved`.
