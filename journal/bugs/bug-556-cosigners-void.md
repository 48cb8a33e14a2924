# Bug 556: a cosigner's `void` succeeds for a draft or a settled trade of another's

**Found by** an independent model-run test of the fix of bug 474.

**How it showed.** A buyer voided the ref of a trade that it had cosigned, and got status 0. One such trade had settled already, and the draft of another settled afterwards.

**Cause.** Each member has its own refs, so the buyer's is truly void. `void` looks for another sender's trade of that ref only among the open ones.

**Fix.** None yet, but the help says so. The network knows nothing of who has cosigned a draft. A search of the history for a settled one would have no bound, and would keep a member from ever voiding a ref that a counterparty has used too.

**Cost.** Nothing.

**Test.** `TestACosignersVoidDoesNotPassForTheEndOfADraft` is expected to fail.
