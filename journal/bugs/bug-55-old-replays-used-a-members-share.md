# Bug 55: one relay shut a member out by replaying its old instructions

**Found by.** The review of the mempool.

**How it showed.** A relay with 1% of stake and no member's key kept sending a member's settled transfers, once they were too old. Every honest relay then turned that member away as overloaded, for as long as the attack lasted.

**Cause.** The mempool took an instruction for a replay only if the ledger could find its outcome. A relay that is no archive finds none for a forgotten ref, so the replays stood in their sender's line.
So did instructions that never had an outcome and never can, such as those signed with a key that has since been replaced.

**Fix.** The mempool asks whether executing the instruction would do anything: `Replica.IsDoneWith`. What is too old, or lacks the right signers, counts against the relay that sent it. Archives and other relays now agree about that.
Instructions that are postdated beyond the member's quota still count as the member's, since they get their outcome later.

**Test.** `TestWhatCanGetNoOutcomeIsDoneWith`, `TestReplaysBelowTheirBarDoNotUseUpTheirSendersShare`.
