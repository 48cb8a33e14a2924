# Bug 73: with 30% away, wrong clocks on 6% stopped all transfers

**Found by.** The outside check of the promises, and the review of the limits that our documents admitted.

**How it showed.** With one clock a day fast, nothing was confirmed for as long as the outage lasted. With one 30 s fast or slow, transfers waited 32 to 35 s at a day's end. No status named a clock.

**Cause.** A validator refuses a block of a day that has ended by its clock, or that is ahead of its clock. That is what keeps [record times and days' statements](../backdating.md) right, and nothing could tell it that its clock was wrong.

**Fix.** The rules about dates are the same, but a validator corrects the clock that it applies them by.

- It [polls the others' clocks](../../docs/specification/protocol.md#polling-the-clocks) when its own has jumped or doesn't fit the chain. The promises assume that every quorum has an honest clock that is not slow and one that is not fast, so a quorum's signature of a nonce and a time is as good as they are.
  A relay has its answer within a second. A leaf waits until an uplink is a pollster. In a simulated network with 60 relays, 100 leaves started with a wrong date: three in five were corrected in 10 s, and all in 50 s. With 200 relays that should take three times as long.
- A clock that jumps back [is not followed](bug-9-clocks-that-jump.md), so that holds up nothing even in an outage. One that is put right after a pause is followed as soon as a third of stake shows the new time.
- A validator that corrects its clock, or refuses blocks for their date, says so in its status. One whose clock is far from the chain's time is not healthy.

On 30 real validators, with the clocks going wrong 2 s before the outage, the worst waits fell from 48 s and 32 s to under 5 s, whether those nodes kept running or restarted.

All that is left is a clock that goes wrong when the quorum already needs it, and there [nothing can help](../limit-started-with-a-wrong-date.md).

**What we had wrong.** The first polls missed three things. A clock that a time daemon slewed right was taken to be as wrong the other way, since its monotonic clock moved too.
The lower bound outlasted the setting of the clock, so fast clocks that had all been polled kept the chain's time ahead for good. And a machine that was resumed from a snapshot drew the same nonce as its original, so an old answer could set it back.

**Cost.** A tenth kind of vote and three messages. A network with right clocks takes no polls. False queries can cause three more rounds of votes for each block of transfers, each with one collector.
On 2,000 simulated validators, one relay's false queries raised what the median validator sends from 1.6 to 2.7 KB/s, and what the busiest receives from 158 to 201.
A corrected clock is up to 1.5 s off, and drifts by up to 9 s a day until the next poll. It counts as right only if the assumption about clocks held at its poll, and its machine has not stood still unnoticed since. [Any fix has that price](../limit-started-with-a-wrong-date.md#what-a-correction-must-assume), and [bug 112](bug-112-a-poll-outvoted-right-clocks.md) is what it can come to.
At first only votes and blocks went by the corrected time. Since [bug 136](bug-136-a-ledger-node-ignored-the-poll.md) the ledger node does too.

**Test.** `TestAClockThatJumpsJustBeforeItIsNeededStopsNoTransfer`, `TestOneValidatorThatStartedWithAnotherDateDoesNotStopTransfersInAnOutage`, `TestAClockThatHasJumpedToALaterDayIsCorrectedBeforeItIsNeeded`, `TestANeededClockThatIsPutRightAfterAPauseStopsNoTransfer`,
`TestNeededClocksThatJumpBackStopNoTransferAtADaysEnd`, `TestAPollSaysNothingOfHowLateItIsOnceTheClockHasBeenSet`, `TestAPollFromBeforeAJumpProvesNothing`, `TestAClockThatIsSlewedRightAfterAPollIsTakenForRight`,
`TestTheChainsTimeWaitsForFastClocksThatAreSetRightAfterAPoll`, `TestAPollThatAnsweredAMachinesOriginalProvesNothingToItsCopy`, `TestAThirdOfStakeWhoseClocksShowALaterDayIsNotOutvoted`, `TestFalseQueriesAndPollsCostFewVotes` and `TestAValidatorThatRefusesBlocksForTheirDateSaysSo`.
`TestOneValidatorThatStartsWithAnotherDateInAnOutageDoesNotStopTransfers` and `TestANeededClockThatJumpsToALaterDayStopsNoTransfer` show the limit, and are expected to fail.

## What we didn't do

| | Why not |
|---|---|
| Refuse only if a payout's record time lies between | A day's statement could then list what was sent on the next day. |
| Go by the time in ratified blocks | Within a day that has no lower bound, so faulty proposers could set this validator's clock back, and then have its vote across the day's end. |
| Ask only the relays, with no signatures | They hold 75%, so 9% away or wrong would leave no answer, and a leaf talks to only four. |
| Put the nonce in a block, and vote on its closing block's time | It takes 3 to 7 s, and an outage may come sooner. |
| Let any relay poll | When many clocks go wrong at once, 200 polls would either swamp the network or, if rationed, each fall short of a quorum. |
