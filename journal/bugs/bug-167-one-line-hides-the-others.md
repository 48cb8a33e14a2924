# Bug 167: one line made `submit` call others unknown, and `--in-order` went on past it

**Found by.** A tester of the fix for bug 154, on real processes.

**How it showed.** A file had a corrected line whose ref had once been open, and a line that a standby had settled. Every run said that both were unknown. With `--in-order`, the line after the unknown one was sent, and settled.

**Cause.** The search for twins gave one error for all the lines that were held back for it. And it came at the end of the file, even with `--in-order`.

**Fix.** It gives a finding for each line. With `--in-order` it comes before the next line is sent, and a doubt stops the file. The corrected line itself gets its answer by the fix for [bug 165](bug-165-twin-denied-after-reuse.md).

**Cost.** With `--in-order`, each line that may have a twin takes a block longer.

**Today.** Signing times, their books and twins are gone: [a ref is used once, for ever](../refs-once.md), and a desk sends again until it has a proven answer.

**Test.** `TestOnlyARefusalOrBadInputFailsPlainly`, `TestEachRefHasOneAnswerHoweverItIsSent`.
