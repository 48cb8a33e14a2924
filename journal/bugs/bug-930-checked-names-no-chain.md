# Bug 930: after a restart, a check of a ref on the lost chain can be believed

**Found by** [a model-run review](../review-of-restarts.md). It is what is left of [bug 928](bug-928-drafts-without-a-time-after-a-restart.md).

**How it shows.** A desk checks a random ref on a chain that is then given up, and signs a copy with that height as its `checked`. It uses the same ref on the kept chain, below that height. Once the ledger has forgotten this use, the first copy pays again if somebody sends it. That takes a signature with no time that lasts over 32 days, or a program that checks before the restart and signs after it.

**Cause.** `checked` is a height, and a restart uses heights again. The ledger guesses which chain was meant from the time of signing.

**Not built.** Supply the fact: let `checked` name the last restart that its signer knew, and delete the guess. That changes signed bytes in both clients. A restart must also work in version 3, whose builds would all be new by then. Never to believe an undated signature would be safe, but would refuse every such draft under a random ref for good.

**Test.** `TestNorDoesACopyPayAgainThatHasNoTimeAndLastsLong` is expected to fail.
