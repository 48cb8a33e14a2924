# Bug 164: a cancellation overtook the other side's instruction, which then matched another trade

**Found by.** A tester of the fix for [bug 156](bug-156-a-hold-waited-for-other-trades.md), on real processes.

**How it showed.** A member had two equal deliveries between its own accounts, and the older was on hold. It instructed the receiving side, and cancelled the older delivery, which in that order ends both. The cancellation came first, so the receiving side matched the other delivery, and settled.

**Cause.** That fix took a cancellation for harmless whenever it comes, like a hold. But it changes what a later instruction matches.

**Fix.** A cancellation waits for earlier instructions that could be its trade's other side.

**Cost.** Such a cancellation waits for one more receipt. A burst that instructs and cancels many equal trades between own accounts in turn takes a receipt for each message.

**Rerun.** In all four of the tester's cases both sides were cancelled, and nothing settled.

**Test.** `TestACancellationDoesNotOvertakeTheInstructionOfItsTradesOtherSide`
