# Bug 53: small relays stalled the chain by repeating one candidate

**Found by.** The review of consensus.

**How it showed.** With 150 small relays each sending one candidate 20 times a second, transfers waited 13 to 54 s, and nobody was banned.

**Cause.** The candidate started a change that did not exist. That earns no ban, since the receiver may have missed the change. But it was found only after the ticket and the signature had been verified,
so each copy cost two pairing checks on the loop that votes. A validated block cost three.

**Fix.** The transition is checked first. Its two errors that earn no ban cost no pairing.

**Test.** `TestABlockThatIsRepeatedIsNotVerifiedAgain`
