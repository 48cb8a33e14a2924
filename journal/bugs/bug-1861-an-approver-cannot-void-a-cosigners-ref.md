# Bug 1861: an approver's `void` of a colleague's cosigner's ref is undecided, though it has worked

**Found by** an independent model-run test of the fix of bug 1823, which caused it. Release 0.3 has status 0.

**How it showed.** A user cosigns another member's draft under a ref of her own, and it awaits approval. An approver with another prefix voids that ref. The trade is cancelled, but the status is 3, and so is each repeat's.

**Cause.** The ledger found what awaits approval only by its sender's ref, so the stand-in was `not open`.

**Fix.** The ledger finds what awaits approval by its cosigners' refs too. That index is made from the waiters, so no checkpoint changes.

**Test.** `TestAnApproverCanVoidAColleaguesCosignersRef`
