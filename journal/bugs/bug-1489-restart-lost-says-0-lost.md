# Bug 1489: `restart lost` said "0 lost" of an undone cancellation, and of an undone part

**Found by** an independent model-run test of recovery.

**How it showed.** A gateway's cancellation was undone, and the command listed nothing and named no date to replay from. Nor did it list the second of two equal parts, if the first was kept.

**Cause.** The gateway filed a receipt only beside a confirmation, and the date came only from what was found. And any kept outcome with the same figures could stand for a row, though it came before the export began.

**Fix.** The gateway files the receipt of each outcome that it reports. The date is at most that of the common height. A step from before the restart stands for no row of an export that begins after it, and for no later hold or sweep. The summary says that it speaks of the records given, and that an export shows no refusals.

**Cost.** One more file in `receipts/` for each status that reports an outcome, which is two to four for a trade. We have not timed that. After a true fork, a part that both chains settled may be listed as lost, with its present outcome beside it.

**Tests.** `TestTheReceiptsOfAnAcceptanceAndACancellationAreFiled`, `TestAPartIsLostThoughAnEqualOneWasKept` and `TestAHoldIsLostThoughAnEarlierOneLikeItWasKept`.
