# Bug 444: a dead connection cut an archive off from its store, and three commands hung

**How it showed.** An independent model-run test of what the product assumes of outside systems found it. No request reached a healthy store for 150 s. `bucket init`, `recover` and `rehearse` waited for a silent one for ever.

**The cause.** Over HTTP/2 a timeout ends only the stream. The commands bypassed the vault's deadline.

**The fix.** The client speaks HTTP/1.1, where a timeout closes the connection. Every request goes through the vault.

**The cost.** A connection for each request under way.

`TestARangeIsRightFromAnyStoreAndSharesNoConnection`, `TestEveryRequestOfTheCommandsHasADeadline`.
