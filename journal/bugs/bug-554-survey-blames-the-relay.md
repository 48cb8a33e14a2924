# Bug 554: the simulator's survey can put a wait down to the wrong node

**Found by** a test of the simulator, once protocol version 3 had changed the chain's id, and so every draw. The test keeps its old schedule, in version 2.

**How it shows.** A row waits 12 s while a needed validator is paused. The survey names the relay that gave the receipt.

**Cause.** Probably the paused validator had just made the block's seal, and the survey counts a milestone when the first node reaches it. Counting the milestones of later heights made no difference.

**Test.** `TestAWaitForAReceiptIsPutDownToTheValidatorThatTheQuorumLacked`, marked as expected to fail.
