# Bug 1200: an unclear pacs.002 returned the bonds

**Found by** a model-run trial as a custodian, with a real agent and answers in forms that its tests lacked.

**Cause.** The agent read a transaction's `TxSts` and little around it. So it revealed the secret that returns, though the buyer may have paid, for an `RJCT` under a group that said `ACSC`, one whose group gave a duplicate's reason as `Prtry` or beside a second group, and one that answered a `pacs.004` with the same UETR. It also deleted, without a word, an answer to a payment that it had never sent, and a group's answer that stood beside another payment's transaction.

**Fix.** Each transaction is joined with its group, and a group with none stands for itself. A file stays in the inbox if the two disagree, it answers another kind of message, or `sent` has no such payment.

**Test.** Nine cases of `TestOnlyAClearAndFinalAnswerDecides`.
