# Bug 753: one validator in 16 is a relay, however little stake it has

**Found by** a model-run trial of a custodian's day.

**How it shows.** Twelve neutral validators of 2,000 held 90% of stake, and were meant to be the only relays. `genesis` named 125, so 113 brokers would have seen every trade. Splitting the neutral stake 125 ways kept them out.

**Cause.** `RelaysOf` has that floor, to bound the leaves that one relay serves.

**Fix.** In protocol version 4, `preferred_relays` limits that floor too. With it and `minimum_relays` at 12, those twelve are the only relays, and `genesis` says how many cores their leaves take. By default the floor stays, since it is what keeps a relay small. Relays are still the largest validators, and can't be named.

**Test.** `TestAFewLargeValidatorsCanBeTheOnlyRelays`.
