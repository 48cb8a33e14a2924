# Bug 648: a desk with an observer takes relays' receipts

**Found by** reading the manual, which only warned of it.

**How it showed.** A desk that listed its observer and the relays got receipts that the observer had not checked, even while that was down. A false one from a quorum would have passed.

**Cause.** A client takes each receipt from whoever sends it first.

**Fix.** With an observer, both clients pass over the relays, unless they are told not to. Go keeps those that the desk names as its own. TypeScript knows of observers only through `pinnedPost`, so with `fetch` the list is used as given.

**Cost.** Such a desk waits while its observers are down, and needs `--also-relays` for history that they lack. The relays are no witnesses either. So, as an independent model-run test showed, a desk that gave its observer with `--node` must now give `--own-node`, or its listings are unconfirmed. The warning says so.

**Test.** `TestADeskWithAnObserverTakesNoReceiptFromARelay`, and the observer's step in `devnet.test.ts`.
