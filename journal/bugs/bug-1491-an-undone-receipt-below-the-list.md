# Bug 1491: `verify` passed an undone receipt from below the heights that a restart lists

**How it showed.** A model-run review of the known issues found it by reading. On real processes, with halt files of 8 heights and a lost receipt that could not be traced to them, `verify` gave an older receipt status 0.

**The cause.** A restart didn't say whether its list ended where the chains parted, or only where the files did. Verifiers assumed the first.

**The fix.** A draft that has traced its loss says so, by a mark among its lost blocks. After any other restart that declares a loss, both verifiers call a receipt from below the list unproven, and `verify` has status 4. Clients take such a receipt from a node only through the member's history, as they did, so a relay that was cut off can't pass one. Asking again gives a proof by the new table.

A first fix marked the untraced restarts instead, and guessed for release 0.3 by the length of the list. That still passed an undone receipt below a short list. Such a list has the same bytes whether it was traced or not, so the only right answer is that the verifier can't tell.

**The cost.** After an untraced restart, which one from an old backup often is, old receipts must be fetched again. So they must after any restart of release 0.3 that declared a loss, unless its list reaches the chain's start.

**A fork that release 0.2 resolved** by `forks_resolved_to` had no restart. The genesis file, the handovers and a receipt are then byte for byte what they would be had that receipt's chain been kept, so no offline verifier can doubt the one without doubting all. It is as with a verifier that has never been given a restart: `status` asks a node.

`TestADraftSaysWhetherItHasTracedTheLostChain`, `TestAnUndoneReceiptBelowAShortListOfRelease03DoesNotVerify`, and `TestSharedRestarts`, whose cases the TypeScript client runs too.
