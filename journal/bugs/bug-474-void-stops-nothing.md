# Bug 474: `void` did not turn down what awaited approval

**Found by** an independent model-run test of authority and keys.

**How it showed.** It said `cancelled` of a cosigned trade, which a colleague then approved. An approver with a prefix could void nothing of a colleague's.

**Cause.** It voided the member's own, unused ref, while the trade had another sender's. And it cancelled only once a `VOID` had come back as used, which a prefix prevents.

**Fix.** It fails, and names the `cancel` to use, while a cosigned trade of that ref is open. If the key may not send under the ref, it looks the ref up, and cancels what awaits approval. [Bug 556](bug-556-cosigners-void.md) is what that leaves.

**Cost.** `void` lists the open trades, and so needs credible nodes to end with status 0.

**Test.** `TestVoidTurnsDownWhatAwaitsApprovalOrSaysThatItHasNot`.
