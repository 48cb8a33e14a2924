# Bug 753: one validator in 16 is a relay, however little stake it has

**Found by** a model-run trial of a custodian's day.

**How it shows.** Twelve neutral validators of 2,000 held 90% of stake, and were meant to be the only relays. `genesis` named 125, so 113 brokers would have seen every trade. Splitting the neutral stake 125 ways kept them out.

**Cause.** `RelaysOf` has that floor, to bound the leaves that one relay serves.

**Done.** The overview states the floor. The operators still can't say who may be a relay.

**Test.** None yet.
