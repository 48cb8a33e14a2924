# Bug 445: a running relay never pruned `repaired/`

**How it showed.** An independent model-run test of storage found it. Each absence added its blocks, until a restart.

**The cause.** That folder was pruned only at a start.

**The fix.** It is pruned with the log.

**The cost.** None.

`TestRepairedBlocksArePrunedWithTheOthers`.
