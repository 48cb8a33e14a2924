# Bug 7: two builds and a cut of 3 s stopped the chain for good

**Found by.** The review of the limits that our documents admitted.

**How it showed.** Half of the relays had a build with a flaw, and the halves were cut off from each other for 3 s. Each half certified its own closing block. The Ratify votes split 20 to 20, and going back to the old build didn't help.

**Cause.** An Execute certificate needed under half of the ledger nodes' stake. Collectors waited for a majority only once they had seen a rival vote, and the cut hid those. The Once rule then kept the validators split, and a closing height had no other iteration.

**Fix.** Execute needs [the same share as Check](bug-1-receipts-for-lost-blocks.md), which is always over half of the ledger nodes' stake. The collectors' rule is gone.

That ends the case above, but not the bug. Two certificates need have only 8.3% of stake in common, or a single signer where there is a large [reserve](bug-105-crashed-ledger-nodes-in-an-outage.md), and that may be faulty, or sign under each build in turn when the operators go back. During a change, the two tables' relays need not overlap even so much. A test of going back stopped the chain as before.
Letting a relay sign only one result would be worse: two halves that disagree could then never come to agree.

So a closing height now has retries. A relay that has seen two closing blocks of one iteration signs Execute for a higher iteration, and in a stall relays show each other theirs. No signing rule changes, and `spec/checks/retrying.smt2` proves that none bars a retry.

The first fix missed four things. A faulty relay could show one of the two blocks to leaves alone, and so stop the chain for good, since leaves showed relays no blocks. A leaf that has both now does.
A receipt could rest on a retry that was only attested, which the other build's closing block could then replace: see [bug 103](bug-103-receipts-on-a-replaceable-child.md).
Closing blocks of rival parents can share an iteration with one build, and that too led to a retry. And a ledger node didn't check a retry's results by its certificate alone, as it does another closing block's.

**Cost.** The slack of bug 1. A closing block's iteration may be a multiple of 2^20 above its parent's. A stall at a closing height costs one more empty block in each answer to a Sync.
Verifiers of receipts still ask only `check_stake_percent` of an Execute certificate, since the seal's honest signers asked for the rest.

**Test.** `TestTwoBuildsAndAShortCutDoNotStopTheChainForGood`, `TestLedgerNodesThatSignUnderTwoBuildsDoNotStopTheChainForGood`, `TestAClosingBlockThatOnlyLeavesHoldLeadsToARetry`, `TestOnlyTwoClosingBlocksOfOneParentLeadToARetry`, `TestALedgerNodeChecksTheRetryOfAClosingBlockThatItIsNeverShown`, `TestAThirdNeitherMakesNorBlocksACertificateOfLedgerNodes`, `TestWhatTheLedgerNodesCertificatesNeed`.
