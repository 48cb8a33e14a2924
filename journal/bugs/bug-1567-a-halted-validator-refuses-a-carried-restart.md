# Bug 1567: a node or a desk that knew only part of the carried handovers refused the restart

**How it showed.** An independent model-run test of the fix of [bug 1495](bug-1495-a-restart-past-a-change-of-operators.md) kept a validator down while the operators changed. It had halted, and still refused the restart. A desk called every relay false.

**The cause.** Both wanted the operators of their own latest epoch, though the restart proved who had succeeded those.

**The fix.** That is not asked of a restart which carries that epoch's handover, in Go, TypeScript and the console. It costs nothing.

`TestSharedRestarts`, `TestARestartFromABackupResumesTransfersAndEveryProofIsJudgedRightly`.
