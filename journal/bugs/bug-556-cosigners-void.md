# Bug 556: a cosigner's `void` succeeds for a draft or a settled trade of another's

**Found by** an independent model-run test of the fix of bug 474.

**How it showed.** A buyer voided the ref of a trade that it had cosigned, and got status 0. One such trade had settled already, and the draft of another settled afterwards.

**Cause.** Each member has its own refs, so the buyer's is truly void. `void` looked for another sender's trade of that ref only among the open ones.

**First fix.** The commands note each cosignature in `cosigned.jsonl` in their cache, before it leaves the process. `void` also reads the member's last 65,536 outcomes, as far as nodes give them in 5 s. It fails for any cosigned trade of that ref that it finds in either, unless that has ended and moved nothing. Otherwise it says that it has stopped only the member's own ref, and whether it could read the whole history.

That missed what was cosigned on another machine or by a program: a draft that has yet to be submitted, and a settled one that is older than that, hidden from the user, or an operators' decision.

**Retractions were built, and undone.** A `CANCEL` had the ledger end whatever its member had cosigned under that ref so far, and `void` sent one. The bug's case passed. But two independent model-run tests found eight faults, and two of them lie in the idea:

- A draft can be kept for ever, and retractions can't. So a forgotten one either lets its draft settle after all, or must cover every older signature. With the second, a long file of `VOID` lines ended unrelated drafts, and a signature with no time could never count again.
- "So far" goes by the cosigner's clock. One that was 20 s fast escaped, with status 0. To cover later signatures too would end next year's trades, since refs such as `T-1` recur between firms.

The others were about who may retract. By accounts, a change of rights undid a retraction. By prefix, a clerk could end an operator's signature on a suspension. Ending another's draft is worse than this bug.

**Fix.** A draft that was signed offline leaves no trace, so a cosigner's `void` and a sender's `void` of a lost instruction look alike to the command and to every node. Only the user knows which is meant. So `void` of an unused ref has status 0 only with `--sender`, or a file's column `sender`, and it refuses another member's number. Without it the ref is still voided and the receipt printed, so an old script still stops what it did. If the member's own instruction was cancelled under the ref, the receipt shows what was stopped, and the first fix's search decides.

**Cost.** Every script that voids an unused ref gets status 1 until it gives `--sender`. So did our own tests, which now give it. With it, `void` reads no history, and without it up to about 10 MB. A cosignature takes about 50 bytes on disk.

**Test.** `TestACosignersVoidDoesNotPassForTheEndOfADraft`, `TestVoidKnowsOfASettledTradeThatWasCosignedOnAnotherMachine`, `TestVoidNeedsNoArchive`, `TestVoidKnowsOfADraftThatWasCosignedOnAnotherMachine` and `TestVoidKnowsOfACosignedTradeWhoseBlockIsPruned`.
