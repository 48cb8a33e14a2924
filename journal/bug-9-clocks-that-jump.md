# Bug 9: six seconds of fast clocks made every transfer expire for two days

**How it showed.** The clocks of 70% of stake jumped two days ahead, and back after 6 s. Every later transfer was refused as expired, and every node said that it was healthy.

**Cause.** A block may be dated as late as its voters' clocks allow, and the chain's time never goes back. Nodes followed the wall clock wherever it went, and never compared it with the chain.

**Fix.** Package `steady` sees a jump of over 2 s against the monotonic clock, and counts on from the old time. The node says so in its status, with the alert `ClockJumped`.
It takes the new time only when a final block doesn't fit the old one and is nearer the new, so a wrong clock that is put right needs no restart.
A node whose final blocks are dated ahead of its clock, or for 10 s have been over 30 s behind it, has the condition `wrong_clock`. `/health` then answers 503.

A node that *starts* with a wrong clock sees no jump, and a clock that is two days fast looks to it like a stall of two days. So if over two-thirds of stake starts with fast clocks, the chain's time [still runs ahead](clocks.md). Nodes with right clocks then say so.

**Cost.** If a quorum's clocks were wrong from their start, or all were suspended together, the chain bears out the wrong time. Those nodes keep it until they are restarted, and their alert says so. The API has a new condition.

**Test.** `TestClocksThatJumpNeitherStopTransfersNorRunTheChainsTimeAhead`, `TestANodeWhoseClockIsFarFromTheChainsTimeIsNotHealthyUntilItIsPutRight`, `TestAJumpIsReportedAndNotFollowed`
