# Bug 751: late blocks make clients send six times the envelopes

**Found by** a model-run study of short block intervals.

**How it shows.** At 10,000 rows a second, clients send 547 envelopes a second with blocks of 2 s, and 3,282 with blocks of 500 ms that run late. So the shorter interval gives longer waits.

**Cause.** While a block is late, `client/gathering.go` sends every tenth of an interval.

**Tried.** A floor of 200 ms cut an overloaded p99 from 5.43 to 4.88 s. It is not merged.

**Test.** None yet.
