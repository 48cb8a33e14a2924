# Bug 9: six seconds of fast clocks made every transfer expire for two days

**Known issue.** If over two-thirds of stake *starts* with fast clocks, or keeps them, the chain's time runs ahead, and trades settle and instructions expire early. If such a quorum's wrong clocks are set right while it runs, as after a pause of its virtual machines, it dates blocks by the old time for five minutes or more, so trades end late, and transfers wait if a day has ended meanwhile. They also wait while a quorum's clocks have wrongly jumped into a later day, and for up to five minutes if a day ends just after they have jumped back. An observer that starts with a slow clock can be made by a lying relay to give positions that are as old as the clock is slow. So set the clock before starting a node, and restart one whose `ClockJumped` alert is for a correction.

**How it showed.** The clocks of 70% of stake jumped two days ahead, and back after 6 s. Every later transfer was refused as expired, and every node said that it was healthy.

**Cause.** A block may be dated as late as its voters' clocks allow, and the chain's time never goes back. Nodes followed the wall clock wherever it went, and never compared it with the chain.

**Fix.** Package `steady` sees a jump of over 2 s against the monotonic clock, and counts on from the old time. The node says so in its status, with the alert `ClockJumped`.
A node whose final blocks are dated ahead of its clock, or for 10 s have been over 30 s behind it, has the condition `wrong_clock`. `/health` then answers 503.

The first fix took the new time only when a final block didn't fit the old. So a quorum that was suspended, or whose clocks were set right while it ran, kept a wrong time for good, and the old blocks that end a stall could bear out a wrong jump back.
Tokens, permits, signing times and an observer's start were still judged by the machine's clock. Now they go by the node's, which takes the new time:

- at once, if the machine was suspended (Linux says so), or no final block has yet fitted the old time;
- when a final block is ahead of the old time, and nearer the new;
- once the jump has lasted five minutes, and if it is forward, as long as it is large. So fast clocks gain the chain no more time than they have stayed wrong.

While a jump was in doubt, a node still voted by the old time alone. So after a pause across a day's end, a quorum whose clocks had been set right took a new sale for one of the day before. Following every jump had never done that.
Now a validator refuses a block of a day that has ended by either time, and dates its own by the earlier. And a suspension excuses only a jump as long as itself, since three of a second each used to excuse any.
That left heights opening by the old time. So after a jump back the chain made 146 heights in 6 s, where 6 were due. They now open by the earlier time too.

**What is left.** The first two take the stake of a quorum, counting an attacker's.

- A node that *starts* with a clock that is two days fast has the same disk, clock and messages as one that starts after a power cut of two days, and must go on as that one does. The chain's time then [runs ahead](clocks.md). Nodes with right clocks say so.
- A quorum whose clocks are put right together, as after a pause of their virtual machines, sees just what a quorum sees whose clocks go wrong together. While it doubts a jump forward, the chain's time is behind within the day, and no transfer is taken while the two times show different days, though transfers should take under 10 s.
  After a jump back the chain's time stands still for five minutes, so a day that ends by the old time stops transfers for the rest of those. Dating blocks in the new day would end that day early if the jump was right.
- An observer has only its clock to tell it that a block is new. A nonce of its own in a block would do without, as a validator's does. That has not been tried.

**Cost.** Transfers wait while a quorum's clocks show a later day: in one run with the six seconds above, the worst wait was 10.4 s. A clock that was right to jump is followed later than it was. After a quorum's pause across a day's end, transfers wait until the two times show one day or the jump is followed, so for up to as long as the pause, unless the nodes are restarted. The API has a new condition. The bench's `clock` fault reaches the votes only with a restart, which the scenario `clocks-at-start` and the schedule `skewed-start` add.

**Test.** `TestClocksThatJumpToAnotherDayNeitherBackdateNorRunTheChainsTimeAhead`, `TestNoBlockIsDatedOnADayThatHasEndedByAClockThatIsInDoubt`, `TestTheChainsTimeWaitsAtOnceForClocksThatAreSetBack`, `TestClocksThatAreSetBackDoNotHurryTheChain`, `TestANodeWhoseClockIsFarFromTheChainsTimeIsNotHealthyUntilItIsPutRight`, `TestAJumpIsReportedAndNotFollowed`, `TestAJumpThatLastsIsFollowedThoughTheChainFitsTheOldTime`, `TestTheTimeOfASuspensionCountsAtOnce`, `TestAnObserverWhoseSlowClockIsSetRightIsNotSureOfAnOldChain`.
`TestAQuorumThatStartsWithFastClocksDoesNotRunTheChainsTimeAhead`, `TestAnObserverWithASlowClockIsNotSureOfAnOldChain`, `TestAllClocksThatJumpToALaterDayStopNoTransfer`, `TestAllClocksThatJumpBackStopNoTransferAtADaysEnd` and `TestAQuorumsClocksThatArePutRightAreFollowedAtOnce` are expected to fail.
