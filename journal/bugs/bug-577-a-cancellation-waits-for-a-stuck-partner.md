# Bug 577: a cancellation waits for a stuck partner

The gateway's test of random sequences found it, in 3 of 10,000. S is `WITH` D, whose instruction is stuck. S's cancellation waits, the other member matches S, and both settle once D gets through.

**Cause.** The fix of bug 566. If the cancellation went first, D could settle alone, even with nothing stuck, which is worse.

**Fix.** None yet. An instruction that has been sent can't be recalled, so D's ref would have to be voided first. A hold of S does pass.

**Cost.** None.

**Test.** `TestACancellationIsNotLostToAMatchWhileALinkedInstructionIsStuck`, and the sequences 2190, 4251 and 4515.
