# Bug 37: an instruction that was first sent after its expiry settled

**Found by.** The review of the limits that our documents admitted.

**How it showed.** With 25% of stake away and 15% on clocks two minutes slow, the chain's time was 39 s behind. A transfer that was first sent 20 s after its expiry, to get a definite answer, settled.

**Cause.** Only a block's time decides what has expired. The clients sent whatever they were given, and a relay batched whatever passed the admission check.

**Fix.** An instruction whose expiry or `give up` has passed by the clock is kept back until a final block is dated later. No block can carry it out then, and the desk gets the receipt that says `expired`.

- Both clients do that by the desk's clock, and a verified block. So no relay, however faulty or slow, ever has a copy that could settle. That covers the commands, the gateway and observers too.
- A relay does it by its own clock, for desks that call the API themselves. It doesn't reject the instruction: another copy may have settled, and only a receipt is a true answer.
- Slow clocks no longer make the chain's time lag, if [a poll](bug-73-wrong-clocks.md) has corrected them before the outage.

What is left is a program that itself hands such an instruction to a relay that is faulty or slow. [No protocol can stop that one](../limit-the-chains-time.md).

The first fix had the TypeScript client ask for the newest block, which a node refuses if it is behind or has restarted in a stall. So it then got no receipt for what had settled and expired long before. Now any block will do.

**Cost.** The receipt comes only when the chain's time has passed the expiry. In a healthy chain that adds a block, for an instruction that expired in the last 3 s or so. In one that lags or has stalled it adds the lag, even if an earlier copy has a receipt already.
A desk or an observer whose clock is fast keeps back whatever expires within that clock's error, until it has expired, and so answers that much later. A relay whose clock is fast doesn't say that such an instruction is replicated, so the client turns to another. That lasts until [a poll corrects the clock](bug-136-a-ledger-node-ignored-the-poll.md).
What a relay holds back counts in its member's share there.

**Test.** `TestWhatHasExpiredIsSentOnlyOnceTheChainsTimeHasPassedThat`, `sdk/typescript/test/client.test.ts`, `TestAnInstructionThatIsFirstSentAfterItsExpiryGetsThatOutcomeThoughTheChainsTimeLags`, `TestWhatIsTooLateByTheClockIsBatchedOnlyOnceTheChainAgrees`.
`TestAnInstructionThatIsFirstSentAfterItsExpiryGetsThatOutcomeFromARelayWithASlowClock` has a desk with no client. It shows the limit, and is expected to fail.
