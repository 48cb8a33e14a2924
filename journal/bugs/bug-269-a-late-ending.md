# Bug 269: one matched trade ended 10.5 s after its give-up time

**Known issue.** No answer was wrong.

**Found by.** The outside check's `stampede`, once, with the seed 418208. The machine had cores to spare, and two blocks passed the trade over.

**Cause.** It was never found. [The settlement clock](../settlement-clock.md) has since replaced that code, and lapses such a trade in the next block. But the cause may lie outside the ledger, so the bug stays open. No test reproduces it.
