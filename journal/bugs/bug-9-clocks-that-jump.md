# Bug 9: six seconds of fast clocks made every transfer expire for two days

**Found by.** The outside check of the promises.

**How it showed.** The clocks of 70% of stake jumped two days ahead, and back after 6 s. Every later transfer was refused as expired, and every node said that it was healthy.

**Cause.** A block may be dated as late as its voters' clocks allow, and the chain's time never goes back. Nodes followed the wall clock wherever it went, and never compared it with the chain.

**Fix.** Package `steady` sees a jump of over 2 s against the monotonic clock, and counts on from the old time. The jump may have put the clock right, so either time may be true.
A validator then dates and paces blocks by the earlier, and refuses those of a day that has ended by the later. The node says so, with the alert `ClockJumped`, and is not healthy while its clock is far from the chain's time.
Tokens, permits and signing times go by the old time, unless [a poll](bug-136-a-ledger-node-ignored-the-poll.md) shows it to be wrong. The doubt ends:

- at once, if the machine was suspended for that long (Linux says so), or no final block has yet fitted the old time;
- when a final block is ahead of the old time, and nearer the new, or [a poll](bug-73-wrong-clocks.md) shows which time is right;
- once the jump has lasted five minutes, and if it is forward, as long as it is large. So fast clocks gain the chain no more time than they have stayed wrong.

An observer took a block for new if it was dated after the observer's start, so a slow clock and a lying relay could make it give old positions. It now waits for a nonce of its own in a block, and needs no clock for that.

What is left takes wrong clocks on a third of stake or more, and [no protocol can mend it](../limit-a-quorums-clocks.md).

**What we had wrong.** The first fix took the new time only when a final block didn't fit the old, so a quorum that was put right kept a wrong time for good. The second voted by the old time alone, so after a pause a new sale counted as of the day before.
The third opened heights by the old time, and after a jump back made 146 in 6 s. And a needed validator whose clock was put right kept the chain to the old time for five minutes, though all the others showed the new.

**Cost.** Transfers wait while a quorum's clocks show a later day. The blocks that were refused meanwhile are judged again as soon as the clocks go back: with the six seconds above, the worst wait in two runs was 8.0 s. A clock that was right to jump is followed later than it was. The API has a new condition, `FollowRequest` a new field, and a block may hold two digests of nonces for each relay.
The bench's `clock` fault reaches the votes only with a restart, which the scenario `clocks-at-start` and the schedule `skewed-start` add.

**Test.** `TestClocksThatJumpToAnotherDayNeitherBackdateNorRunTheChainsTimeAhead`, `TestNoBlockIsDatedOnADayThatHasEndedByAClockThatIsInDoubt`, `TestTheChainsTimeWaitsAtOnceForClocksThatAreSetBack`, `TestClocksThatAreSetBackDoNotHurryTheChain`, `TestANodeWhoseClockIsFarFromTheChainsTimeIsNotHealthyUntilItIsPutRight`, `TestAJumpIsReportedAndNotFollowed`, `TestAJumpThatLastsIsFollowedThoughTheChainFitsTheOldTime`, `TestAJumpIsFollowedIfAThirdOfStakeShowsTheNewTime`, `TestBlocksThatAJumpMadeLookBackdatedAreTakenOnceItIsUndone`, `TestTheTimeOfASuspensionCountsAtOnce`, `TestAnObserverWithASlowClockIsNotSureOfAnOldChain`.
`TestAQuorumThatStartsWithFastClocksDoesNotRunTheChainsTimeAhead`, `TestAllClocksThatJumpToALaterDayStopNoTransfer`, `TestAllClocksThatJumpBackStopNoTransferAtADaysEnd` and `TestAQuorumsClocksThatArePutRightAreFollowedAtOnce` show the limit, and are expected to fail.
