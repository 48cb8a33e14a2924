# Bug 1457: a read missed a settled transfer as a day or a night started

**Found by** an independent model-run test of the core. The simulator's new check found the second way.

**How it showed.** A block was late across a day's start, and so was dated at that start. The next was final while readers still took it for the newest. An observer that was cut off in between called a settled payment unknown.

**Cause.** Readers assume that no block opens before an interval after its parent's time. Validators capped the slot, so that a proposer would gain nothing by dating ahead. [Bug 883](bug-883-a-height-opened-while-its-parent-was-fresh.md) had exempted only blocks that were dated well back. Second, after a spoilt seal they requested the emergency block at once, and even that can have outcomes.

**Fix.** `height.freshUntil` is a floor under both, whoever chose the parent's time and why. It doesn't apply to a parent that came dated over the tolerance ahead, or one slow clock could stop the chain. The simulator's judge fails any run in which a block is attested while its parent is fresh. No vote or signed byte changes, so this holds in every protocol version.

**Cost.** A faulty proposer that dates its block ahead delays the next by up to the clock tolerance, 2 s by default. After a spoilt seal, receipts wait until the interval has run out. That is 0.3 s later in the stories `spoilt-seal` and `split-parents`, which keep their limits. The test of a slow clock that stays corrected read a validator's time without giving it a tick, and had passed only because one had just come. It now gives one.

**Test.** `TestNoHeightOpensWhileALateBlockCountsAsFresh`, whose two rows for blocks that are dated ahead now want the whole interval, and `TestManySeedsOfWholeValidatorsBreakNoPromise`, where 6 seeds of 300 showed the second way.
