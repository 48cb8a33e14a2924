# Bug 927: halting again without the last restart's file undid the halt

**Found by** [a model-run review](../review-of-restarts.md).

**How it shows.** A validator that had lost the file of an earlier restart wrote its halt as of the time before that. Once a peer gave the file back, the halt counted as ended, and it voted, though its first Halt still counted. If it had not halted before, the command panicked.

**The fix.** Such a halt keeps the record's own era, and signs no Halt.

**Test.** `TestOnlyASoundRecordSignsHaltAndOnlyItOrANamedNonceVotesAfterTheRestart`.
