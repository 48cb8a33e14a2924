# Bug 191: no amendment was sent unless a third of stake could be reached

**Found by.** A tester of the fix for [bug 166](bug-166-amendment-run-again.md), which caused it, on real processes.

**How it showed.** The chain was healthy, and an operator reached one relay of four. `set-stake` sent nothing, waited for its whole timeout, and said that it might still settle.

**Cause.** The look for the same amendment under way takes credible nodes, and had the command's whole deadline. So had the check after the receipt.

**Fix.** The look gets a quarter of the timeout, but between 1 and 5 s. If it fails, so does the first look after the receipt, and if that fails too, the command warns that it doesn't know whether the amendment still stands.

**Cost.** Without credible nodes a command takes up to 10 s longer. Nodes that are too slow for both looks count as out of reach, so the first receipt of an amendment that has been undone then comes with only that warning.

**Rerun.** With three of four addresses refusing, and with three silent, it settled and ended in 11 s, with the warning.

**Test.** `TestAnAmendmentGetsItsReceiptWithoutCredibleNodes`
