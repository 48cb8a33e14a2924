# Bug 556: a cosigner's `void` succeeds for a draft or a settled trade of another's

**Found by** an independent model-run test of the fix of bug 474.

**How it showed.** A buyer voided the ref of a trade that it had cosigned, and got status 0. One such trade had settled already, and the draft of another settled afterwards.

**Cause.** Each member has its own refs, so the buyer's is truly void. `void` looked for another sender's trade of that ref only among the open ones.

**Fix, in part.** The commands note each cosignature in `cosigned.jsonl` in their cache, before it leaves the process. `void` also reads the member's last 65,536 outcomes, as far as nodes give them in 5 s. It fails for any cosigned trade of that ref that it finds in either, unless that has ended and moved nothing. Otherwise it says that it has stopped only the member's own ref, and whether it could read the whole history.

**Still open** for what was cosigned on another machine or by a program: a draft that has yet to be submitted, and a settled one that is older than that, hidden from the user, or an operators' decision.

**Retractions were built, and undone.** A `CANCEL` had the ledger end whatever its member had cosigned under that ref so far, and `void` sent one. The bug's case passed. But two independent model-run tests found eight faults, and two of them lie in the idea:

- A draft can be kept for ever, and retractions can't. So a forgotten one either lets its draft settle after all, or must cover every older signature. With the second, a long file of `VOID` lines ended unrelated drafts, and a signature with no time could never count again.
- "So far" goes by the cosigner's clock. One that was 20 s fast escaped, with status 0. To cover later signatures too would end next year's trades, since refs such as `T-1` recur between firms.

The others were about who may retract. By accounts, a change of rights undid a retraction. By prefix, a clerk could end an operator's signature on a suspension. Ending another's draft is worse than this bug.

**A demand to be told whose ref is meant was built, and undone.** `void` of an unused ref had status 0 only with `--sender`, and both tests of this bug passed. But to void one's own unused ref is the command's main use. Every such script failed, as did our own tests, and a `VOID` line that had worked counted as refused again, which is bug 497. `--sender` stays as an option, with which a cosigner's `void` fails.

**No fix can have both.** A draft that is cosigned offline on another machine leaves no trace. So that cosigner's plain `void`, and that of a sender whose instruction was lost, give the command and every node the same inputs, and must get the same status.

**Cost.** About 50 bytes on disk for each cosignature, and `void` reads up to about 10 MB. If a cosigned trade of that name has settled, or may, `void` of the member's own ref works, but has status 1.

**Test.** `TestACosignersVoidDoesNotPassForTheEndOfADraft`, `TestVoidKnowsOfASettledTradeThatWasCosignedOnAnotherMachine`, `TestVoidNeedsNoArchive`. `TestVoidKnowsOfADraftThatWasCosignedOnAnotherMachine` and `TestVoidKnowsOfACosignedTradeWhoseBlockIsPruned` are expected to fail.
