# Bug 181: a height that a retired table had made up could stay with the Go client

**Found by.** A review of the changes since `cf174e89`.

**How it showed.** By reading, and then in its test. It takes the keys of a quorum of a retired table, and a client that has yet to hear of the handover.

**Cause.** The client drops such a height when it takes the handover in. But it checks proofs outside its mutex, so one that passed just before that was noted just after it, and a relay that keeps sending them makes this likely.
Until the next change of the table, every honest relay then seemed to be behind, and no answer without a proof counted.

**Fix.** A proof is checked again if a handover came meanwhile. And under the mutex, a block of an earlier table raises no height beyond the handover.

**Cost.** A proof that is being checked as a handover comes is checked twice. The TypeScript client checks and notes a proof in one step, and is unchanged.

**Test.** `TestAHeightThatATableMadeUpJustAsItRetiredIsNotTaken`
