# Bug 705: TypeScript kept asking the relays that it passes over

**Found by** an independent model-run test of the fix of bug 648, which caused it.

**How it showed.** With two observers and 44 validators in one list, an instruction that was signed earlier waited 15 s to be sent. A feed with a refused key never ended.

**Cause.** Only the transport knew which nodes it refuses, so they kept their turns, and counted as nodes that might yet answer.

**Fix.** Such a node leaves the line. At the first, the client calls all the others once, to learn which they are.

**Cost.** One handshake with each listed node. A relay that is down stays in the line until it answers, since it may be an observer.

**Test.** The observer's step in `devnet.test.ts`.
