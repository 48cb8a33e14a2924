# Bug 693: a held trade's status can come twice after `migrate`

**Found by** our own notes on [bug 643](bug-643-split-block-reported-again.md).

**How it showed.** A gateway of format 1 stops within a block, after it has reported a hold. After `migrate` it reports that again. The status is true, and no confirmation repeats.

**Cause.** Format 1 kept a trade's step, but not who holds it. So `on hold` may mean that this block's hold was reported, or that the other side held the trade before.

**Tried.** To take the step for proof of the report ends the repeat. But a second side's hold that had not been reported was then never reported, and the back office would think that its own release is enough. The two old states are the same, so one case must be wrong, and we keep the harmless one.

**Test.** `TestAHoldThatFormat1HadReportedIsNotReportedAgain` is expected to fail. `TestAHoldThatFormat1HadYetToReportIsReported` fails with the attempt.
