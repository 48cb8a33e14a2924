# Bug 1488: sending files again after a restart paid twice

**Found by** an independent model-run test of recovery.

**How it showed.** A payment was refused, and sent anew under another ref. A restart undid both. The desk sent its files again, as the manual said, and both settled.

**Cause.** A restart frees the ref of a refusal or a void, and reopens a trade that was cancelled or held. `restart lost` and the manual treated those like lost settlements.

**Fix.** `restart lost` lists them apart, works out how each instruction last stood, and writes a file that stops it again. A ref that is free gets a void. A trade that is open gets a hold or a cancellation, and both if it had ended, since a matched trade may settle until its other side agrees. An earlier release gets a void, or its file would lift the later hold. The manual sends that file first. Besides, `submit` sends a void in place of a line whose refusal in `--receipts` was given up.

To hold that line back unsent would have been simpler, but wrong: the kept chain may have settled it, and "refused" would then have it paid anew. The void's answer shows which.

The report names what no line can do: a part that had settled before its trade was cancelled, and a held trade that the kept chain lacks, which must be sent with `hold`.

A desk that kept no receipts, as behind `serve`, still paid twice, since the refusal was then on no chain and in no record. So every command that sends, and `serve`, now notes each refusal and void beside `handovers.json`, before it reports it. After a restart that may have undone one, it sends a void in that ref's place. The notes are not receipts, which are twenty times as large and would need judging: a void of a ref whose refusal was kept only returns that refusal. Nor are they in the cache, which the manual lets anyone delete.

For a desk with no record at all there is no fix: its two lines, and the kept chain, are the same as if both had settled and been lost, and then both must be paid. So a program that signs for itself must void from its own books.

Bugs 1581 to 1585 were in the first renewal, and 1837 and 1838 in the notes.

A held trade that the kept chain lacks still settled before its hold arrived, if it was due and its file was sent as it was. So the notes have holds and releases too. If a ref was last held in a block that may be lost, and the kept chain has not used it, the commands and `serve` send nothing until that line has `hold`. A void would use up the ref of a trade that is still wanted. To add `hold` unasked would sign terms that the desk never wrote, and can't be done to a cosigned draft. An independent model-run test found two gaps, which are closed: a hold by the side that had not sent the trade was not noted, and a draft that was sent without its sender's key was let through.

**Open** for a held trade that the gateway or a desk's own program sends again, or that was held through those, since neither has notes. A further test showed the same of a matched trade that its buyer had held by the seller's ref: the note has that ref, and the line has the buyer's. And a draft whose hold was lost can't be repeated without its sender's key, even if the kept chain has it, until it is held again. Such a trade gets only the caution of `restart lost`. The ledger could stop it only by remembering holds of refs that it has never seen. `TestAHeldTradeThatTheKeptChainLacksStaysHeldWhenAllIsSentAgain` sends straight to the ledger, and is marked as open. The part that had settled of a cancelled trade is likewise left to the desk, and so is an ending that no command has shown it.

**Cost.** On a network that has been restarted, `submit` reads its `--receipts` once before it sends, and each program its notes. A run or a request with a refusal, a hold or a release syncs one file. A desk that can't write there is warned.

**Tests.** `TestADeskThatRenewsAndSendsAllAgainEndsWithTheBooksThatItWouldHaveHad`, `TestAReleaseThatIsSentAgainLiftsNoLaterHold`, `TestADeskIsToldOfACancelledTradeThatHasSettledSince`, and on real processes `TestAfterARestartWhatWasRefusedOrCancelledStaysSo`, `TestAfterARestartNothingIsSentWithoutItsHoldOrBeforeItsFunds` and `TestADeskThatKeepsNoReceiptsPaysNothingTwiceIfItSendsAllAgain`.
