# Bug 662: idle connections took all of a ledger node's files

**How it showed.** An independent model-run test of outside systems saw it. With a limit of 1,024 open files, 1,100 idle connections ended a ledger node, which could not write a checkpoint.

**The cause.** Each listener took 1,024 connections, whatever the limit.

**The fix.** Each takes at most a quarter of the limit. The same real node then kept running.

**The cost.** Under a limit below 4,096, a node serves fewer desks at once. The shipped unit has 65,536.

`TestBothListenersTogetherLeaveHalfOfAllFilesToTheNode`.
