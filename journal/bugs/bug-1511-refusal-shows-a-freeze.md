# Bug 1511: any member can tell which of another's accounts are frozen

**Open.**

**Found by** an independent model-run test of access, and a model-run review of the known issues.

**How it shows.** A member that holds nothing sends a bond to each account. It gets `the account is frozen` for one, and `short of securities` for the rest. By reading, refusals also show which accounts are open, and an issuer can measure them.

**Cause.** `Update.Settle` checks the receiver first, even if that has not signed.

**No fix was tried,** for lack of time. It needs a new rule: check the shortage first, and give one refusal for whatever an unsigned receiver can't take.

**Test.** `TestARefusalTellsAStrangerNothingOfAFreeze` is expected to fail. It shows only the freeze.
