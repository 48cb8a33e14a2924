# Bug 226: a command that was run again was judged by later operators

**Found by.** Testers of the commands, on real processes. It is what [bug 192](bug-192-judged-by-the-epoch-that-it-made.md)'s fix left.

**How it showed.** A `repay` and a `suspend` settled, and the threshold rose. Run again, they said that more operators must sign. With another operator named, the repayment was called refused, though it had been paid. A retracted upgrade got no first receipt either, nor one that had lost an approval while it waited.
And an amendment whose first try had been rejected was called "no new one" by the run that made it.

**Cause.** The commands judged the signers by one epoch before they asked any node: the latest, or the one that an amendment had amended. The operators may have signed in an earlier one.

**Fix.** An instruction is sent if its signers were enough in any epoch that has been in force since it was first signed. That time is its serial, or the signing time in the book or in the draft. A machine without the book asks the nodes whether the ref has been used. What is new is judged as before, and the ledger's own checks are unchanged. The notice of a repeat no longer says that the amendment has been made.

**Cost.** If the first run never got through and the operators have changed since, it is the nodes that reject the repeat, and not the command. And before a command refuses signers who were once enough, it asks the nodes, for up to 5 s. If they can't show that the ref is new, it leaves the judgement to them.

**Rerun.** Each command got its first receipt.

**Test.** `TestACommandGetsItsFirstReceiptThoughTheOperatorsHaveChanged`, `TestASuspensionGetsItsFirstReceiptThoughTheOperatorsHaveChanged`.
