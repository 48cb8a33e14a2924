# Bug 940: clearing a bucket after a restart deleted books of the kept chain

**How it showed.** A model-run review. A fork parted at height 34, inside a volume of the heights 1 to 64. A new archive then deleted the books of height 16 from the bucket. If no disk had them, that day's books were lost.

**The cause.** The books were removed from the start of the first volume that ends with a given-up block.

**The fix.** It searches that volume for its first given-up block, and removes books only from there.

`TestTheBucketKeepsTheBooksFromBeforeAForkInItsFirstVolumeThatWasGivenUp`.
