# Bug 1455: with one relay cut off, a repeat called an ended trade open

**Found by** an independent model-run test of the clients and the desk's commands.

**How it showed.** One relay of four was cut off. A trade settled, and its file was submitted again. In a third of the runs that gave `open`, with status 0.

**Cause.** A caller that won't wait got the first genuine step that any one relay sent. So did `RefUsedError.First` and `Void`, and TypeScript's `RefUsed.first` and `void`. And `approve` and a repeated `cancel` took the step in one node's authorisation for the newest receipt of another member's trade.

**Fix.** [A step from before the call is held back](../open-now.md) until a fresh read has found the newest receipt. If that fails, the answer is undecided: a `*StaleStepError` in Go, and `Undecided` in TypeScript. A command that waits for the ending goes on waiting, and no longer saves such a step over a saved receipt.

**Cost.** A repeat of an open trade asks credible nodes once for each 1,024 refs, and is undecided in a stall. A first sending asks nothing more. On four busy shared cores, two repeats of a file of 30,000 open trades took 2.9 and 4.3 s, where release 0.3 took 2.3 and 2.6 s.

**Test.** `TestALiarACutOrASlowClockLeavesEachReadTheSameOrMakesItFail`, `TestEveryReadIsFreshOrFails`, and "one node's old step" in the TypeScript client's `refs.test.ts`.
