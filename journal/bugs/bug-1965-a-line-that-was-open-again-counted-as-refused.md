# Bug 1965: after a restart, a line that was open or settled counted as refused

**Found by** an independent model-run test of the core. The fix of bug 1488 caused it. No release had it.

**How it showed.** A line's refusal was undone, and the kept chain had it open, or after a fork settled. `submit` and `serve` called it `not voided`, and counted it as refused. A program that goes by that count would instruct it anew.

**Cause.** A void is sent in such a line's place, and was judged as if the desk had written it.

**Fix.** If the void finds the ref used, the line itself is sent, and is answered as any repeat is. The single commands did that already. At first that left no warning, as an independent model-run test found, though the desk may have paid anew. So such a line now has a caution, and `submit` has status 1. The same test found that `restart lost` read no open trades for a void that only the notes had.

**Cost.** One more round trip for those lines.

**Test.** `TestADeskThatKeepsNoReceiptsPaysNothingTwiceIfItSendsAllAgain`
