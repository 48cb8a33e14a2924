# Bug 77: mass returns on crowded machines, and too little bandwidth

**Known issue.** When hundreds of validators return at once on machines that have little to spare, transfers can wait 20 to 30 s. And a network that is offered more than its links carry settles far less than they could. Leave relays spare cores and bandwidth, and bring validators back in groups.

**How it showed.** On one machine, `tail-stampede` on 500 validators waited 19.3 s when 400 returned, and `tag-team` on 120 waited 31.4 s. With 15 Mbit/s for 12 ledger nodes, 152 rows of 60,000 had an answer after 20 s.

**Cause.** Being slow makes work. A slow height has more votes to check, and more candidates, each of whose proposers canvasses and passes on what it finds. And the window measures processors but not links, so batches go stale in queues, and are fetched again over the same links.

**Fix.** In part. A proposer no longer passes on a batch that most relays offered it. We have not played the two crowded cases with that, and it changes nothing in a smaller one in the simulator, where the time goes to votes' signatures.
For bandwidth, a limit on each batcher's bytes in flight took real processes from 443 rows to 10,465, which is still a collapse. [Rationing by sender](rationing.md#slow-heights) has the figures and the steps.

**Test.** `TestProposersThatCanvassSendNoRelayWhatItHas`. What is left: `TestRelaysThatAreShortOfBandwidthSettleHalfOfWhatTheirLinesCarry`
