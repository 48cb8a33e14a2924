# Bug 556: a cosigner's `void` succeeds for a draft or a settled trade of another's

**Found by** an independent model-run test of the fix of bug 474.

**How it showed.** A buyer voided the ref of a trade that it had cosigned, and got status 0. One such trade had settled already, and the draft of another settled afterwards.

**Cause.** Each member has its own refs, so the buyer's is truly void. `void` looked for another sender's trade of that ref only among the open ones.

**Fix.** From protocol version 4 [a cosigner signs under a ref of its own](../cosigners-refs.md), which the ordinary `void` ends. Until a day after the upgrade `void` fails, since an older cosignature could still settle.

**A first fix was in part, and is deleted.** The commands noted each cosignature in `cosigned.jsonl` in their cache, and `void` read the member's last 65,536 outcomes. That missed whatever was cosigned on another machine or by a program.

**Retractions were built, and undone.** A `CANCEL` had the ledger end whatever its member had cosigned under that ref so far, and `void` sent one. The bug's case passed. But two independent model-run tests found eight faults, and two of them lie in the idea:

- A draft can be kept for ever, and retractions can't. So a forgotten one either lets its draft settle after all, or must cover every older signature. With the second, a long file of `VOID` lines ended unrelated drafts, and a signature with no time could never count again.
- "So far" goes by the cosigner's clock. One that was 20 s fast escaped, with status 0. To cover later signatures too would end next year's trades, since refs such as `T-1` recur between firms.

The others were about who may retract. By accounts, a change of rights undid a retraction. By prefix, a clerk could end an operator's signature on a suspension. Ending another's draft is worse than this bug.

**A demand to be told whose ref is meant was built, and undone.** `void` of an unused ref had status 0 only with `--sender`, and both tests of this bug passed. But to void one's own unused ref is the command's main use. Every such script failed, as did our own tests, and a `VOID` line that had worked counted as refused again, which is bug 497. `--sender` stayed as an option until the fix.

**No fix in the commands could have both.** A draft that was cosigned offline on another machine left no trace. So that cosigner's plain `void`, and that of a sender whose instruction was lost, give the command and every node the same inputs, and must get the same status.

**Cost.** `cosign` needs `--ref`. In version 3, and for a day after it, every `void` has status 1, though it does use up the member's own ref.

**Test.** `cmd/tidewater/cosign_test.go`, `TestAgreesWithNaiveLedgerOnCosignersRefs`, `instruction/cosigner_refs_test.go`, and the TypeScript client's `refs.test.ts`.
