# Bug 621: after `--refs-since`, a payment that had settled in the kept history could pay twice

**Found by** an independent model-run test of the operator's tools.

**How it showed.** It was instructed before that height, and settled after it. `status` called it unknown, and sending it again paid again.

**Cause.** A ref counted as used only at its instruction's first outcome, whose block was given up. The fix of bug 564 covered only what was still open at the end.

**Fix.** An instruction's first outcome in the blocks that are kept uses its ref.

**Cost.** Such a bundle gets another chain id than from an earlier build, so all archives must use the same build.

**Test.** `TestEveryInstructionInTheKeptHistoryUsesItsRefAtItsFirstOutcomeThere`
