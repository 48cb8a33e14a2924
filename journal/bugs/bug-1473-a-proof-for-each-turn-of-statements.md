# Bug 1473: the gateway writes a day's proof again in each turn

**Found by** an independent model-run test of the system's limits.

**How it showed.** With 100,000 accounts, one day's statements would have taken 15 GB of proofs and 20 minutes. Meanwhile a message waited up to 14 s.

**Cause.** Only the statements of one turn shared a file. Each turn also sorted all positions into statements, to skip nearly all of them. After 25 s the day counted as late too, and was written from a second proof as well.

**Fix.** A turn links to the proof that the last one filed, and writes it again only if that has been taken away, or has all the links that the file system allows: 65,000 on ext4. A `draft` sorts the positions once, and keeps the day's place. A day that is being written doesn't become late.

**Cost.** The draft stays in memory until the day is written. Pages and their order are the same, so a gateway that stopped within a day goes on.

**Tests.** `TestADaysProofIsFiledOnceHoweverManyTurnsItsStatementsTake` and `TestAStatementThatIsCutByATurnsEndGoesOnWithItsNextPage`.
