# Bug 554: the simulator's survey can put a wait down to the wrong node

**Found by** a test of the simulator, once protocol version 3 had changed the chain's id, and so every draw. The test keeps its old schedule, in version 2.

**How it shows.** A row waits 12 s while a needed validator is paused. The survey names the relay that gave the receipt.

**Cause.** The survey counted a vote when it was signed. The validator was paused after it had signed, and before the vote was on disk and could leave.

**Fix.** Such a vote counts once it is on disk, as it does for the judge.

**Test.** `TestAWaitForAReceiptIsPutDownToTheValidatorThatTheQuorumLacked`
