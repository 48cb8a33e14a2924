# Bug 1566: a restart from a backup dropped a waiting `set-operators`, whose receipt stood

**How it showed.** An independent model-run test of the fix of [bug 1495](bug-1495-a-restart-past-a-change-of-operators.md), which caused it, took a backup while the list waited. After the restart the removed operator ruled again.

**The cause.** The restart carried the operators' last serial, but not their list, so the amendment counted as made already.

**The fix.** The serial is carried only up to the first list of operators since the base. Keeping the base's serial would have made every waiting change of stakes again, over the later ones.

**The cost.** Stakes or relays that waited behind that list were set again, even over later ones, which was [bug 1595](bug-1595-a-restart-approves-a-dropped-relay-again.md).

`TestARestartFromABackupResumesTransfersAndEveryProofIsJudgedRightly`.
