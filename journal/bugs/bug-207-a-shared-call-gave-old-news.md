# Bug 207: one older open trade made the TypeScript client hear other trades' endings a call late

**Found by.** A tester of the fix for [bug 179](bug-179-typescript-open-trades.md), which brought it out, on real processes.

**How it showed.** A client followed 20 trades that stayed open, and 30 newer ones that fell due one by one. With no fault, endings came up to 10.5 s late, where it had been 2.7 s.

**Cause.** A call for several trades waits for steps after one height. The node never looked again at a trade that had such a step, so after 5 s it answered with that trade's status from the call's start.

**Fix.** The node looks at every open trade after each block, for as long as the call waits.

**Cost.** A waiting call looks up all its open trades after each block, and not only those without a new step.

**Rerun.** The worst ending came 5.9 s after it was due, in one run.

**Test.** `TestACallThatWaitsForOneTradeGivesTheNewestStatusOfAnother`
