# Bug 497: exit statuses misled

**Found by.** An independent model-run test of a desk's commands.

**How it showed.** `status --wait` failed after a minute, and succeeded for a cancelled trade. A `VOID` line that worked was "refused".

**Cause.** `status` kept the default timeout, and didn't look at the outcome. `submit` counted only `settled` as done.

**Fix.** `status --wait` waits and fails as `deliver` does. A void ref counts as done.

**Cost.** A script that expected status 0 for any ending must change.

**Test.** `TestSubmitSaysWhatHasMoved`.

**The first fix was wrong,** as an independent model-run test showed: a cosigner's `VOID` line succeeded while the trade went on. A line now gets the answer and [the verdict](bug-587-cosigners-own-ref.md) of `void`, and so also ends what awaits approval. `TestAVoidLineThatWorksCountsAsSettled`, `TestAVoidLineDoesWhatTheCommandDoes`.
