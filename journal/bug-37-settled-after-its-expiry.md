# Bug 37: an instruction that was first sent after its expiry settled

**Known issue.** While the chain's time lags, an instruction that is first sent after its expiry can still settle, if it reaches a relay that is faulty or has a slow clock. So don't send one to get a definite answer unless you can bear its settling.

**How it showed.** With 25% of stake away and 15% on clocks two minutes slow, the chain's time was 39 s behind. A transfer that was first sent 20 s after its expiry, to get a definite answer, settled.

**Cause.** Only a block's time decides what has expired, and a relay batched whatever passed the admission check.

**Fix.** A relay keeps an instruction in its queue while its expiry, or its `give up`, has passed by the relay's clock and not by the last final block's time. Once a final block is dated later, no block can carry it out, and the relay batches it.
The desk then gets the receipt that says `expired`. We did not have the relay reject it: another copy may have settled, and only a receipt is a true answer.

The chain's time still lags, and a relay that is faulty, or whose own clock is slow, can still batch such an instruction. [No protocol can prevent either](limit-the-chains-time.md).
A client that waits long tries other relays, and so may well reach such a one.

**Cost.** The receipt comes only when the chain's time has passed the expiry. In a healthy chain that adds a block, for an instruction that expired in the last 3 s or so. In one that lags it adds the lag.
A relay whose clock is fast holds back what is about to expire. It doesn't say that the instruction is replicated, so the client turns to another relay.
What is held back counts in its member's share at that relay. So while the chain's time lags, a desk that sends many late instructions can have its timely ones turned away as overloaded.

**Test.** `TestAnInstructionThatIsFirstSentAfterItsExpiryGetsThatOutcomeThoughTheChainsTimeLags`, `TestWhatIsTooLateByTheClockIsBatchedOnlyOnceTheChainAgrees`.
`TestAnInstructionThatIsFirstSentAfterItsExpiryGetsThatOutcomeFromARelayWithASlowClock` is expected to fail.
