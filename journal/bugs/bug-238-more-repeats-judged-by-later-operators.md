# Bug 238: some repeats are still judged by later operators

**Mended.** The commands now send whatever the operators of any epoch would have taken, and leave it to the ledger. `cosign --submit` then leaves the file as it is, so a former operator spoils no draft. What follows is the first, partial fix.

**Found by.** A tester of the fix for [bug 226](bug-226-a-repeat-judged-by-later-operators.md), on real processes. It is what that fix left.

**How it showed.** The threshold rose from 1 to 3, and commands that had settled were run again. A `repay` on a machine without the book, with an operator's key before the issuer's, was said to name too few operators. With more named, it was called refused, though it had been paid. Some postdated drafts, and a fresh copy of a draft, were said to lack signers.

**Cause.** The nodes were asked about the first key's ref, and not the sender's. A draft counted as postdated only if its stamp was its expiry. And `cosign` judges by the present operators whenever it adds a signature.

**Fix.** In part. The nodes are asked about the sender's ref, and a draft whose stamp is in the future counts as postdated. The rest has not been tried. A draft doesn't say when it was first signed, and to judge a new signature by earlier operators would let a former operator spoil a draft that is still on its way round.

**Cost.** It is the nodes, and not the command, that reject such a postdated draft if it was never sent and its signers are no longer enough.

**Rerun.** The repayment and the postdated drafts got their first receipts. The fresh copy did not. A repayment that names more operators is another instruction, so its ref is still refused as used.

**Test.** `TestARepaymentGetsItsFirstReceiptWhicheverKeyComesFirst`, `TestADraftWithALongLifeGetsItsFirstReceipt`, and `TestAFreshCopyOfADraftGetsItsFirstReceiptThoughTheOperatorsHaveChanged`.
