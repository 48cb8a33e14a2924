# Bug 930: after a restart, a check of a ref on the lost chain can be believed

**Found by** [a model-run review](../review-of-restarts.md). It is what is left of [bug 928](bug-928-drafts-without-a-time-after-a-restart.md).

**How it shows.** A desk checks a random ref on a chain that is then given up, and signs a copy with that height as its `checked`. It uses the same ref on the kept chain, below that height. Once the ledger has forgotten this use, the first copy pays again if somebody sends it. That takes a signature with no time that lasts over 32 days, or a program that checks before the restart and signs after it.

**Cause.** `checked` is a height, and a restart uses heights again. The ledger guesses which chain was meant from the time of signing.

**The fix.** `checked` has the height in its low 40 bits, and above them the number of restarts of the chain that was read. What older clients sign means none, and without a restart no byte or result changes. The ledger believes a lower count only up to the common height, and the guess and its state have gone. A client's count is that of its confirmed restarts, which is fixed for its life: it verifies nothing on any other chain. To count the restarts that it *knows* would be wrong for the moment between meeting one and stopping.

**Two more ways to pay twice** showed while tracing where a height comes from. A ref that was made up at height 390 of the lost chain can be used at height 5 of the kept one, and both clients looked for it only above 390. And the Go client's cache of used refs had a height of the lost chain, which it signed until a page contradicted the cache. A made-up ref now carries the count, in base 36 to fit its 35 characters, and each restart has its own cache.

**The price.** An approval's ref has a bare height, which the ledger computes. So after a restart, one that the ledger doesn't vouch for is looked for from the common height on.

**Tests.** `TestNorDoesACopyPayAgainThatHasNoTimeAndLastsLong`, and `TestWhatWasCheckedOnALostChainPaysOnceOnTheKeptOne` in the client.
