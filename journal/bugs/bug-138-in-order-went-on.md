# Bug 138: `submit --in-order` went on after a line whose fate was unknown

**Found by.** A tester of the clients and connectors, on real processes.

**How it showed.** A file was sent in order through one small node, which rejected the first line. That word is not believed, so the line was `unconfirmed`, and could still have settled. The second line was sent all the same, and settled, though the help says that each line waits for the receipt of the one before.

**Cause.** Any error counted as a line's answer.

**Fix.** The command goes on only after a receipt, or a rejection that it believes. Otherwise it stops, and says that nothing after that line was sent.

**Cost.** A file in order also stops at a line that is `too old to say`, until it is sent through an archive.

**Rerun.** The second line was not sent.

**Test.** `TestLinesInOrderStopAtOneWhoseFateIsUnknown`
