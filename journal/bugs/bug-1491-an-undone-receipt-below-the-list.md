# Bug 1491: `verify` passed an undone receipt from below the heights that a restart lists

**Open** for some restarts that earlier releases made.

**How it showed.** A model-run review of the known issues found it by reading. On real processes, with halt files of 8 heights and a lost receipt that could not be traced to them, `verify` gave an older receipt status 0.

**The cause.** A restart didn't say whether its list ended where the chains parted, or only where the files did. Verifiers assumed the first.

**The fix.** A draft that has not traced a loss names the common height itself as lost. Both verifiers then call an older receipt unproven, and `verify` has status 4. Clients take such a receipt from a node only through the member's history, as they did, so a relay that was cut off can't pass one. Asking again gives a proof by the new table.

**The cost.** After such a restart, which one from an old backup often is, old receipts must be fetched again. Release 0.3 left no mark, so its restart counts as untraced only if it lists its default of 2,000 blocks. One of its restarts with a shorter list, and a fork that release 0.2 resolved without a restart, have nothing signed by which a verifier could tell.

**Why no verifier can mend the rest.** `verify` has the genesis file, the handovers and the receipt. After a fork that release 0.2 resolved, those are byte for byte what they would be had the receipt's chain been kept. A short list of release 0.3 is likewise the same whether it was traced or not. There the verifier could call every older receipt unproven. That [was built](../judging-a-restart.md), and took their worth from all the sound receipts before each traced restart, which release 0.3 had verified. Only a node can tell the two apart, and `status` asks one.

`TestADraftSaysWhetherItHasTracedTheLostChain`, and `TestSharedRestarts`, whose cases the TypeScript client runs too. `TestAnUndoneReceiptBelowAShortListOfRelease03DoesNotVerify` is expected to fail.
