# Bug 475: a user passed its limits by a claim, and by a closing leg

**Found by** independent model-run tests of the ledger and of the desks' commands.

**How it showed.** A user with no limit in cash agreed to deliver a bond, whose issuer then declared a coupon of par. The claim took USD 1,000,000. And a user with no limit in bonds released a closing leg of 1,000.

**Cause.** No limit counts a claim, whose sum and currency are chosen later. A release was judged by the repo's opening terms.

**Fix.** From version 3, a coupon's claim starts on hold if a user with limits signed its payer's side, and releasing it needs approval as before. Nor does such a user's release of the trade lift the payer's hold. A repo's buyer gives both legs by a release, since a backlog may have yet to decide which one is open. Counting the claim against the day's total would have made it depend on when the clock raises it.

**Cost.** Each such claim needs a release by a root or an unlimited user, or an approval. The user's rights are read as the claim is raised, so making it `unlimited` during a backlog can spare that release.

**Test.** The script `users-debts`.
