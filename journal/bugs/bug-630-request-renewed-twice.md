# Bug 630: a request that was renewed twice is called a repeat

An independent model-run test of the gateway's fixes gave the lead, and a unit test showed it. A hold that had acted under the second of three keys got `REFE`.

**Cause.** An entry knew only its first and its newest ref.

**Fix.** An outcome finds its request by the mark, which all its refs share.

**Cost.** None.

**Test.** `TestAHoldThatActedUnderTheSecondOfThreeKeysIsAnswered`.
