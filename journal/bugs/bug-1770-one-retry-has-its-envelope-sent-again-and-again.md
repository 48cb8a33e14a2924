# Bug 1770: one retry has its whole envelope sent again and again

Found by a model-run study of a black start with 2,000 validators, and traced in the simulator.

**How it showed.** Clients sent each instruction five to seven times. While the chain stood still, envelopes of 3,400 rows went out twice a second.

**Cause.** In a backlog nearly every envelope has a row that relays can't take, such as one whose ref has been used. A relay that has not seen the chain move may not reject it, and asks for it again. The client then sent the whole envelope to the next relay, though the first had taken it. Once blocks came, the rejection took it round half of the pool.

**Fix.** [The few rows wait for the rest](../sending-in-a-stall.md), and then go in a small envelope.

**Cost.** Such a row in an envelope of over 128 gets its verdict a block later, unless the history has answered it by then.

**Tests.** `TestInAStallOneRetryDoesNotHaveItsEnvelopeSentAgain` and `TestARejectedRowGoesToOtherRelaysOnceTheRestOfItsFileIsAnswered`.
