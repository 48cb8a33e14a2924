# Bug 136: a ledger node went by a clock that a poll had shown to be wrong

**Found by.** A tester of the core.

**How it showed.** Of 23 validators, 15 small relays with 30% of stake restarted with clocks two days fast, and polls corrected them. Then another 30% was killed. The chain kept its pace, but 11 to 14 rows of 13,000 waited over 10 s, and the worst 11.2 s.

**Cause.** [A poll](bug-73-wrong-clocks.md) corrected only the validator's time. Its ledger node took every instruction for expired, and [held it back](bug-37-settled-after-its-expiry.md), so the client lost a failover at each such relay.
The same clock judged tokens, observers' permits and signing times, and whether a batch had had time to reach a block's proposer. If it was slow, the relay also batched what had expired.

**Fix.** While a poll shows that a validator's clock is wrong, or that its jump was right, it tells its ledger node between which times the true time is. The ledger node counts on from there, and keeps its clock within those bounds for all five purposes.
It is told bounds and not an offset, since it may be on another machine, or its clock may be set right at any moment. Timers and the condition `wrong clock` still go by the clock as it is.

What has expired is still held back. A fast clock is brought back only to the latest that the time can be, and a slow one now holds back what it used to let through, but for the last 2.5 s or so.
In the same run the worst wait is now 4.6 s.

**Cost.** The notice Correction on the link, of 17 bytes, at most four times a second, and never with a right clock. One that is slow to be read sets the ledger node's time back by that delay, until the next.
Where [a poll outvotes a right clock](bug-112-a-poll-outvoted-right-clocks.md), the ledger node now follows it, and so can batch what has expired, or take a token that has. A relay can't tell that case from this one. The clients keep such an instruction back by their own clocks, as before.
Nobody polls for an observer, or for a ledger node on a machine of its own whose validator's clock is right.

**Test.** `TestARelayWhoseFastClockAPollHasCorrectedHoldsBackNothingThatIsInTime`, `TestARelayWhoseClockAPollHasCorrectedHoldsBackWhatHasExpired`, `TestARelayJudgesADeadlineByItsCorrectedClock`,
`TestAJumpThatAPollBearsOutIsPassedOnAsACorrection`, `TestANodeWhoseClockIsFarFromTheChainsTimeIsNotHealthyUntilItIsPutRight` and `TestACorrectionRunsOnAndMovesOnlyAClockThatIsOutsideIt`.
