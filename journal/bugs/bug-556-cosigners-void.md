# Bug 556: a cosigner's `void` succeeds for a draft or a settled trade of another's

**Found by** an independent model-run test of the fix of bug 474.

**How it showed.** A buyer voided the ref of a trade that it had cosigned, and got status 0. One such trade had settled already, and the draft of another settled afterwards.

**Cause.** Each member has its own refs, so the buyer's is truly void. `void` looked for another sender's trade of that ref only among the open ones.

**A first try** noted each cosignature in the cache of the machine that signed. That left other machines and programs.

**Fix.** Nothing can find a draft that is on its way round, so `void` now stops it. In protocol version 3, a `CANCEL` whose target's sender is *anyone* retracts what its member has cosigned under that ref so far. `void`, a `VOID` line and a repeated `cancel` send one before they claim success. They then look among the open trades and in the member's proven history for one that got there first.

| Other ways | Why not |
|---|---|
| The `VOID` itself retracts | It gets no outcome if the member's own ref is used, as by an earlier `void`. |
| A retraction also covers later signatures | Refs such as `T-1` recur between firms, so it would end next year's trades. |
| Retractions lapse, or have a quota | A draft can outlast any time, and a file of 5,000 `VOID` lines would fail. So those of 4,096 refs are kept, and one that is forgotten covers all refs. |
| `void` demands to be told whose ref is meant | That is complete, but every script that uses `void` would fail. |

An independent model-run test broke the first form of this. A user's retraction counted only for the accounts that it had when the draft arrived, so a change of its rights undid it, and one without the account stopped nothing. Now only the prefix counts, at once, as for a `VOID`. A signature with no time outlived the floor, and no longer does. A user with a prefix could raise the floor, and a file that was run again counted twice.

**What is left.** Nothing settles after a `void` that succeeded, unless the cosigner's clock was fast by more than the tolerance, or the network is in version 2, or the ref lacks the user's prefix. The last two `void` then says. It can still miss what had settled *before*: a trade behind the member's last 65,536 outcomes, in accounts that the user can't read, or in blocks that no node in reach keeps, which it says too, and an operators' decision, which is not in a cosigner's history. To read a whole history has no bound.

**Cost.** `void` takes a second block, even as a repeat, and reads up to about 10 MB. It also ends another firm's draft that the member has cosigned under the same name, and its sender must then choose another ref. A member that voids over 4,096 refs ends all drafts that it had cosigned before those, and from then on its programs must date their cosignatures, as `Signer.At` does. A user with a prefix gets status 1 beyond 4,096 in 32 days. If a cosigned trade of that name has settled, `void` of the member's own ref works, but has status 1.

**Test.** `TestWhatSaysThatItHasStoppedARefHasStoppedItsCosignedDraft` takes the place of the one that was expected to fail. `TestARetractionEndsWhatNeedsThatCosignatureAndNothingElse`, `TestARetractionHoldsForEverInBoundedRoom`, `TestVoidNeedsNoArchiveToStopADraft`. `TestVoidKnowsOfACosignedTradeWhoseBlockIsPruned` is expected to fail.
