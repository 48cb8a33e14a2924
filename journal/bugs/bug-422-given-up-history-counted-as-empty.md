# Bug 422: after `--refs-since`, the history that was given up counted as empty

**How it showed.** An independent model-run test of the operator's tools found it. A statement of an earlier day lacked a transfer, and verified. An open trade was "unknown", and could be opened again. A repaid bond could be issued again.

**The cause.** The migration learnt of refs and repayments only from the blocks that it read, and no client read `refs_since`.

**The fix.** Statements, their verifier and `export` refuse a period that may reach into those heights. Open instructions use their refs, and `status` says so if it has no receipt to show. A bond that nobody holds is closed, unless a kept block issued or redeemed it.

**The cost.** The genesis lacks the time of the first kept block, so a period of dates before the migration must follow one of the member's kept outcomes. Heights always work. A bond that was wholly redeemed in the lost blocks is closed too, since the state can't tell it from a repaid one.

`TestNothingIsProvenOfTheHistoryThatAMigrationGaveUp`, `TestOpenTradesKeepTheirRefsAndRepaidBondsStayClosedWithoutTheirBlocks`.
