# Bug 512: a member's weight hardly counts

**Found by.** An independent model-run review of the tests and the design.

**How it showed.** In the mempool's test, two flooding members with weights of 3 and 1 had 1.47 to 1 ordered. The test's limit had been lowered from 2.4 to 1.5.

**Cause.** Weights bound what may wait, and lanes are served in order. Room that fills from empty, as each cut's does, goes to both alike until the lighter is refused.

**Fix.** In part. What is due to a heavier member that has lately been refused no longer counts as free. After 6 s of backlog, weights of 3, 10 and 100 get 2.6, 4.6 and 7.0 times as much, where they got 1.8, 2.7 and 3.4. The first 6 s give only 1.8 for a weight of 3, and every member keeps its place in the express lanes. We did not set room aside before a refusal, since a quiet heavy member would then slow all others.

**Cost.** None while weights are equal.

**Test.** `TestInALastingBacklogMembersShareBlocksByWeight`. `TestFromTheStartOfABacklogMembersShareBlocksByWeight` has the old limit, and is expected to fail.
