# Bug 124: a repeated release undid a later hold, on a trade that was older than the gateway

**Found by.** A tester of the clients and connectors, on real processes.

**How it showed.** A trade was open when a gateway first started. A release, a hold and the same release again were all completed, and the trade settled.

**Cause.** The ids of requests were kept in their trade's entry, and such a trade has none until its next receipt.

**Fix.** They are kept by TxId in a table of their own, until the trade ends.

**Cost.** The gateway's journal has a new table. A gateway that has lost its state still knows no id from before.

**Rerun.** The tester's two cases now get `REFE`, and the trade stays on hold.

**Test.** `TestARepeatedReleaseUndoesNoHoldOfATradeFromBeforeTheFirstStart`
