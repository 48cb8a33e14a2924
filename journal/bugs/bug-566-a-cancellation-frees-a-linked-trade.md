# Bug 566: a cancellation frees a linked trade

The gateway's test of random sequences found it, in 5 of 1,000. S is `WITH` D, D is instructed, and S is cancelled. The cancellation passed D's instruction, so D found no link, and settled alone.

**Cause.** A cancellation waited for no other trade.

**Fix.** It waits for an earlier instruction that its trade's group names. The group can't settle meanwhile, and a hold still passes.

**Cost.** If D is stuck, so is the cancellation. One of a trade that S only comes after doesn't wait, since that trade could settle. So D is safe only if it says `WITH` too.

**Test.** `TestACancellationDoesNotLeaveTheTradeThatItsOwnNamesToSettleAlone`.
