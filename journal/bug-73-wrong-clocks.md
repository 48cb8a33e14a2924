# Bug 73: with 30% away, wrong clocks on 6% stopped all transfers

**Known issue.** A validator that is *started* with a wrong clock, or whose clock has jumped forward, drifted or long been wrong, refuses blocks while it shows another date than the rest, and transfers wait if the quorum needs it. Its `/health` and the alerts `WrongClock` and `RefusesDates` say so: set its clock right, and restart it if they go on.

**How it showed.** With one clock a day fast, nothing was confirmed for as long as the outage lasted. With one 30 s fast or slow, transfers waited 32 to 35 s at a day's end. No status named a clock.

**Cause.** A validator refuses a block of a day that has ended by its clock, or that is ahead of its clock. That is what keeps [record times and days' statements](backdating.md) right.

**Fix.** In part. No rule about dates has changed.

- A clock that goes wrong while its node runs [is not followed for five minutes or more](bug-9-clocks-that-jump.md), in which its alert fires. So one that jumps back holds up nothing. One that jumps forward holds up nothing until it shows the next day: with 30 s, transfers still wait 32 s at a day's end.
  Ignoring a jump into a later day as well gave those three runs a worst wait of 3.2 s. But such a jump may be a clock that is put right after a pause, and a sale then counted as before a record time that had passed. So that validator refuses the earlier day's blocks, as it always did.
- A validator whose clock made it refuse the last height's winner, or a block that would have beaten it, says so in its status and has an alert. One whose clock is far from the chain's time is not healthy, so its operator is paged before any outage needs it.

What is left is a validator that starts with a wrong clock, or whose clock jumps into a later day. If that happens during the outage, [nothing can help](limit-started-with-a-wrong-date.md). If it has seen the chain move without it, the design below would. It is not built.

**Test.** `TestOneValidatorThatStartedWithAnotherDateDoesNotStopTransfersInAnOutage` and `TestANeededClockThatJumpsToALaterDayStopsNoTransfer` are expected to fail. `TestAValidatorThatRefusesBlocksForTheirDateSaysSo`, `TestNeededClocksThatJumpBackStopNoTransferAtADaysEnd` and `TestAClockThatJumpsBackIsReportedAndStopsNoTransfer` pass.

## What would weaken a promise

| | Why not |
|---|---|
| Refuse only if a payout's record time lies between | A day's statement could then list what was sent on the next day. |
| Go by the time in ratified blocks | Within a day that has no lower bound, so faulty proposers could set this validator's clock back, and then have its vote across the day's end. |
| Ask peers for the time | Only over two-thirds of stake is sure to hold an honest clock that is not slow. A leaf talks to four relays. |
| Have iteration 0 be refused if it is over a few seconds old, so that its certificate proves the time | It needs no new vote, but a slow network would lose every first iteration, just when it can least afford more candidates. |

## The design: a certificate of the time

The promises assume that honest clocks which are not slow hold a third of stake, and so do those which are not fast. So every quorum has one of each, and a quorum's word on the time is as good as the promises are.

1. A new vote, *Timely*, names a closing block. A validator signs it at once on seeing that block sealed, if its own machine's clock is then no earlier than the block's time, and no more than `A` = 4 s later.
   It signs for one closing block in eight, and for one whose parent holds nonces. No block waits for it, and no signing rule concerns it. It is collected and passed to leaves as Ready votes are.
2. A validator uses a certificate only for a block at or above the one with its nonce. Every vote in it was then signed after the nonce left, at `n` by the monotonic clock, and before the certificate came, at `c`.
   So at any later `m`, some clock that is not slow shows at most `time + A + (m − n)`, and some clock that is not fast shows at least `time + (m − c)`.
3. It refuses a block as backdated by the earlier of its own clock and the first bound, and as ahead by the later of its own clock and the second. It proposes by its own clock, kept between the two.
   A right clock lies between them, and so nothing changes for it. A wrong one comes to refuse only what an honest clock might have, and still refuses all that the clock behind the bound would. So the assumption holds of the corrected clocks if it held of the machines'.
4. The bounds are as far apart as `A` and the time from the nonce to the certificate, about 7 s. Less the tolerance, a corrected clock then holds up transfers for 5 s at a day's end, if it is needed.
   A machine's monotonic clock drifts, so a validator whose own clock is outside the bounds sends a new nonce every ten minutes. It never signs Timely by a corrected clock, so errors don't add up.

It costs a round of votes in every eighth pair of heights, a kind of vote and a message, and nonces that can be renewed.
