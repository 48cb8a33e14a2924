# Bug 75: a censor held a member to three transfers a block

**Known issue.** A faulty proposer that fills its block with other transfers can still hold a member to its share, which is about 75 transfers a block, for as long as such proposers make every block. A member that sends more than that can then wait over 10 s. Give busy members a higher weight in the genesis.

**How it showed.** With a ticket or one member's key, a full block could take 537 of 5,907 waiting transfers, and use 155 KB of its 6 MB. In the simulator another member's transfer waited 15 s.

**Cause.** A batch costs at least one place in a block's list, or 6 KiB. The censor copied three of each member's transfers, one to a batch, and relays counted those places against the member's share.

**Fix.** In part. When a relay judges a batch that was left out, it counts what the block gave each member at no more than that batch's own cost for each byte. An honest proposer meets that by taking the densest batches first.
Both must measure density by the instructions alone. Our first version sorted by a batch's load, which includes its Merkle paths, and then one member could get honest blocks refused.

What is left is a member that sends more than its share, or whose transfers wait in tiny batches. [Rationing by sender](rationing.md) says how to end that.

**Cost.** In a backlog, a member's fuller batches may go ahead of its older, smaller ones.

**Test.** `TestAFullBlockMayNotHoldMembersToThreeTransfers` and `TestAProposerTakesAMembersDensestBatchFirst`. What is left: `TestAFullBlockMayNotHoldABusyMemberToItsShareForTheSakeOfAFlood`
