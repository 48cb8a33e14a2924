# Bug 122: a transfer that shares a batch with a censor's own is owed nothing

**Ended by [lanes](../lanes.md):** a block owes an express batch a place whoever else is in it. The test is `TestNoBlockThatACensorFillsMayLeaveOutAQuietMember`. What follows is about the mempool of `96af0dd7`.

**It was a known issue.** A faulty proposer with a member's key can leave out of one more block the transfers that a quiet relay has batched with that member's. With two members' keys, faulty proposers in a row can go on doing so. No answer is wrong, and the first honest block takes them. The operators can suspend the members whose transfers fill those blocks.

**Found by.** A review of the fix for bug 75.

**How it showed.** In the mempool's model. A plotting member gave a relay three transfers, which shared a batch with the victim's one. Blocks that were full of the plotter's transfers then owed that batch no place. We have not measured a wait.

**Cause.** A block owes a place to a batch, by the mean rank of its instructions. A batcher keeps long lines apart, but it can't know whose transfers the next block will be full of. Three-eighths of a batch is enough.
A member may have about 40 transfers waiting at a relay and still share batches with the smallest, so one key hides about 60 there. The rule went by the mean before the fix for [bug 75](bug-75-a-censor-holds-a-member-back.md) too.

**Fix.** In part. A batcher now asks which *members* a block has wronged, and batches their instructions again without the others'. So one key works for one block.
With two keys, the second member is wronged along with the victim, and fills the next block.

To try next: a block should owe a place to each member's instructions, whatever else their batch holds. A proposer must then repack member by member, or a liar could get it refused by burying a transfer in each of many full batches.

**Cost.** After a full block, a relay may batch some of its desks' instructions a second time.

**Test.** `TestNoBlockThatACensorFillsMayLeaveOutAQuietMember`.
