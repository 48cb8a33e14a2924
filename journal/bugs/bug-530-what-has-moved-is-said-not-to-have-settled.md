# Bug 530: what has moved is said not to have settled

An independent model-run test of the clients and the gateway found it. A late request about a repo that had opened, or a sale that had settled in part, was told that it had 'ended without settling'. A repeat of the repo was told only 'cancelled'.

**Cause.** Replies went by the last outcome alone.

**Fix.** Both go by one `Standing`, which also says whether the repo opened or a part moved.

**Cost.** None.

**Test.** `TestWhatHasMovedIsNeverSaidToHaveEndedWithoutSettling`.
