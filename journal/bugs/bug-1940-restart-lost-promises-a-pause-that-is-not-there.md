# Bug 1940: `restart lost` promised 30 minutes that the restart had not given

**Found by** an independent model-run test of the operators' tools. The advice for [bug 1930](bug-1930-a-payment-sent-again-before-its-funding.md) had caused it.

**How it showed.** A network was restarted from a backup of protocol version 4, and upgraded to 5 again. `restart lost` said that open trades wait for 30 minutes. A trade whose hold was lost settled 13 s later.

**Cause.** The command went by the chain's present version, and by any earlier restart. The ledger goes by the version of the restart's own epoch.

**Fix.** The command goes by that version too, and only by the last restart. If that has put nothing off, it says so. A draft that goes back to a version without the pause tells the operators. The ledger can't pause there, since the results of version 4 may not change, so such a restart has [bug 1496](bug-1496-stopped-trades-settle-as-a-restart-begins.md).

**Test.** `TestARestartPutsThingsOffOnlyByItsOwnVersion`.
