# Bug 1867: after a restart, `restart lost` didn't renew a void of a ref that was used

**Found by** an independent model-run test of voids. Release 0.3 has all of bug 1460.

**How it showed.** A buyer signed a seller's A-1 jointly, and voided it while its own A-1 was used. A restart lost that void. `restart lost` wrote no `VOID`, and the trade, which was held up meanwhile, settled.

**Cause.** Such a void goes by a stand-in `RESERVE`. The desk kept only its own instruction's receipt, and the renewal knew no stand-in.

**Fix.** `void`, `submit` and `serve` note each stand-in beside their refusals, before they report the void. `restart lost` writes a `VOID` line for each that may be lost, and for each stand-in among the receipts that it is given. If the desk's own trade of that ref is open again, it says to submit that line again once the trade is cancelled.

To save the stand-in's receipt in `--receipt` would have changed what that file proves, and missed desks that keep none. A `VOID` after each renewed `CANCEL` would miss a ref that had ended before the backup, and stop other firms' trades that nobody had voided.

**Cost.** Such a void syncs the notes once more. A program that voids through a client has no notes, and voids again from its own books, as for any void.

**Tests.** `TestAVoidThatWentByAStandInIsRenewed`, and on real processes `TestAfterARestartTheVoidOfAUsedRefIsRenewed`.
