# Bug 1771: a slow block has copies batched again

Found while measuring [seconders](../seconders.md), which should have cost relays no bytes.

**How it showed.** With blocks that took nearly 2 s, relays sent 36% more once desks sent more copies.

**Cause.** A relay batches a copy itself if a block leaves out the other relay's batch that has it. It judged that by how long it had held the batch when the block was ratified. So whatever came while a slow block was being decided counted as left out.

**Fix.** It goes by when the block was shown. That gave 21% in place of 36%.

**Cost.** A batch that a faulty relay has put behind a flood just before a block is rescued one block later.

**Test.** `TestACopyIsBatchedAgainOnlyIfABlockCouldHaveHadIt`.
