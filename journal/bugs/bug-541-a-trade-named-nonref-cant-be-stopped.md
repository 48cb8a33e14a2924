# Bug 541: a trade named NONREF can't be stopped

An independent model-run test of the clients and connectors found it. Its hold and its cancellation got `NRGN`.

**Cause.** Instructions took a `TxId` that requests read as none.

**Fix.** Such an instruction gets `REFE`.

**Cost.** One that is already open takes a command to stop.

**Test.** `TestNoTradeIsNamedNONREF`.
