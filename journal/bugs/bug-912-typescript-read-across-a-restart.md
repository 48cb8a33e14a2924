# Bug 912: TypeScript read across a restart

**How it showed.** With `allowStale`, a client that had not confirmed a restart listed members. By the code, one that had would also take an unproven answer from a node of the lost chain, since its heights are the higher.

**The cause.** Only `Submit` named the client's last restart. The Go client asks only nodes that have taken its stream, and so was not affected.

**The fix.** Every call names it, and a node refuses a read that names another.

`TestANodeThatLacksTheCallersRestartAnswersNoRead`, and `restarts.test.ts` on a real network.
