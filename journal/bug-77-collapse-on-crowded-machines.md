# Bug 77: mass returns on crowded machines, and too little bandwidth

**Known issue.** When hundreds of validators return at once on machines that have little to spare, transfers can wait 20 to 30 s. And a network that is offered more than its links carry settles far less than they could. Leave relays spare cores and bandwidth, and bring validators back in groups.

**How it showed.** On one machine, `tail-stampede` on 500 validators waited 19.3 s when 400 returned, and `tag-team` on 120 waited 31.4 s. With 15 Mbit/s for 12 ledger nodes, 152 rows of 60,000 had an answer after 20 s.

**Cause.** Being slow makes work. A slow height has more candidates, each of whose proposers canvasses and passes on what it finds. And the window measures processors but not links, so batches go stale in queues, and are fetched again over the same links.

**Fix.** None yet. [Rationing by sender](rationing.md#slow-heights) has the design, what was tried, and the steps.

**Test.** `TestRelaysThatAreShortOfBandwidthSettleHalfOfWhatTheirLinesCarry`
