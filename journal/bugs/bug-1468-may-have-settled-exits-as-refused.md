# Bug 1468: what may have settled exited as a refusal does

**Found by** independent model-run tests of the desk's commands, and of full disks.

**How it showed.** `status --wait` with no node in reach, and `submit` with its report on a full disk, had status 1. A script that then instructs anew pays twice.

**Cause.** Each command marked its own failures to report, and `status` counted as one that sends nothing.

**Fix.** `mayHaveSettled` judges every command's error. It watches the output itself, and knows a proof that wasn't saved and a client that has stopped. `status --wait` counts with the commands that send.

**Cost.** A refusal whose report can't be written has status 3 too. The repeat then gets it.

**Test.** `TestWhatHasSettledButCannotBeReportedIsUndecided` and `TestWaitingForAStatusWithNoNodeInReachIsUndecided`.
