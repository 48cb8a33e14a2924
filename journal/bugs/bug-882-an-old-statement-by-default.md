# Bug 882: TypeScript's `statement` gave old positions by default

**Found by** a [model-run review](../review-of-fresh-reads.md).

**How it showed.** Without a height it took the node's newest checkpoint. That lacks up to a checkpoint interval of receipts on a healthy node, and any number on one that is cut off.

**Cause.** The default height was 1. Go's and the command's default is fresh.

**Fix.** Without a height it is of a fresh block, or throws `Stale`.

**Cost.** It waits for the next checkpoint. The height `1n` gives the old behaviour.

**Test.** "a statement for which no height is given is of a fresh block", in `freshness.test.ts`
