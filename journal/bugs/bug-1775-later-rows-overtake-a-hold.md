# Bug 1775: a file's later rows overtake its hold

**Found by** an independent model-run test of the second fix of [bug 1596](bug-1596-a-hold-waits-behind-rationed-payments.md), which caused it. No release has it.

**How it showed.** A file held a trade, and then gave its other side. The trade settled in 9 of 12 rounds. A hold and then a release left the trade held in 19 of 20.

**Cause.** Every hold was sealed apart, so it raced the rows behind it, with which it had shared an envelope.

**Fix.** A hold stays with its neighbours, and is taken out only once they are held up. If they are sealed by then, their envelope keeps its copy of the hold, and whichever copy comes second is a repeat. To keep later rows back until the hold has its receipt would have cost each a block.

**Cost.** A hold that comes just as a ration begins is signed twice.

**Test.** `TestWithoutABacklogAHoldStaysWithTheRowsAroundIt`. `TestAHoldIsNotSealedWithItsSendersPayments` asked for the cause of this bug. It now asks that the hold leaves by itself, whether the ration begins before or after the sealing.
