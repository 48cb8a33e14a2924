# Bug 1861: an approver's `void` of a colleague's cosigner's ref is undecided, though it has worked

**Open.** Found by an independent model-run test of the fix of bug 1823, which caused it. Release 0.3 has status 0.

**How it shows.** A user cosigns another member's draft under a ref of her own, and it awaits approval. An approver with another prefix voids that ref. The trade is cancelled, but the status is 3, and so is each repeat's.

**Cause.** `MayCancel` finds what awaits approval only by its sender's ref, so the stand-in is `not open`.

**No fix has been tried.** It needs an index of waiters by cosigners' refs. The fix of bug 1823 stays, since without it a void could succeed and stop nothing.

**Test.** `TestAnApproverCanVoidAColleaguesCosignersRef` is expected to fail.
