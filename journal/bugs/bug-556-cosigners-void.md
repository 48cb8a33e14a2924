# Bug 556: a cosigner's `void` succeeds for a draft or a settled trade of another's

**Found by** an independent model-run test of the fix of bug 474.

**How it showed.** A buyer voided the ref of a trade that it had cosigned, and got status 0. One such trade had settled already, and the draft of another settled afterwards.

**Cause.** Each member has its own refs, so the buyer's is truly void. `void` looks for another sender's trade of that ref only among the open ones.

**Fix.** The commands note each cosignature in `cosigned.jsonl` in their cache, before it leaves the process. `void` then fails unless a receipt shows that the sender's instruction has ended and moved nothing.

**Still open** if it was cosigned on another machine or by a program, or the cache was deleted, and the trade is not open. Nothing that `void` can reach then knows of a draft. Two other ways were weighed, and not built. A `VOID` could end whatever its sender has cosigned under that name, but refs such as `T-1` recur between firms, so it would end strangers' trades, and the ledger would have to keep it until any draft's expiry. A search of the history for a settled one has no bound, and would make every `void` need an archive.

**Cost.** About 50 bytes on disk for each cosignature. On that machine, `void` of the member's own ref of the same name works but has status 1, for good if the draft settled or was never submitted.

**Test.** `TestACosignersVoidDoesNotPassForTheEndOfADraft`. `TestVoidKnowsOfADraftThatWasCosignedOnAnotherMachine` is expected to fail.
