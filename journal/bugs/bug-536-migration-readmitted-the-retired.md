# Bug 536: a migration readmitted a retired validator

**How it showed.** An independent model-run test of the operator's tools found it. Its peers took its connections again.

**The cause.** The new genesis didn't tell a validator that has lost its stake from one that awaits it.

**The fix.** A seat in the genesis says `retired`, and the chain id covers that.

**The cost.** A new field, which earlier builds and clients refuse. Files without it keep their ids.

`TestARetiredValidatorStaysShutOut`, `TestOnlyAValidatorThatHasHadStakeAndHasNoneIsRetired`.
