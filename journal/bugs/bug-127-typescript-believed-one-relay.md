# Bug 127: the TypeScript client believed one relay's word, or nobody's

**Found by.** A tester of the clients and connectors, on real processes.

**How it showed.** With `pinnedPost` and a fixed list of nodes, a relay with 14% of stake got a payment answered `Rejected`, which then settled. One that was behind listed a settled trade as on hold. With `addresses`, no rejection was ever believed, and nor was the desk's own node.

**Cause.** Node.js 20 gives a socket's certificate only once, and we asked twice, so every node's key was reported as empty. And a relay with no known address counted as having spoken if any speaker's name was empty. The two faults hid each other in the only test on real nodes.

**Fix.** The key is read once, and an unknown address matches nobody.

**Rerun.** Each of the tester's six cases now gets the same answer as its control.

**Test.** sdk/typescript/test/devnet.test.ts, sdk/typescript/test/client.test.ts
