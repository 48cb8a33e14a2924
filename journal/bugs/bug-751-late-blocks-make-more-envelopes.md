# Bug 751: late blocks make clients send six times the envelopes

**Found by** a model-run study of short block intervals.

**How it shows.** At 10,000 rows a second, clients send 547 envelopes a second with blocks of 2 s, and 3,282 with blocks of 500 ms that run late. So the shorter interval gives longer waits.

**Cause.** While a block is late, `client/gathering.go` sends every tenth of an interval.

**The fix.** The client goes by the gaps between the blocks that it has seen, and has one timetable, whether or not a block is late: four departures for a gap of over 1 s, two down to 400 ms, and one below. See [a simpler client](../simpler-client.md).

**Test.** `TestABusyMembersEnvelopesLeaveAFewTimesForEachBlockThatReallyComes`.
