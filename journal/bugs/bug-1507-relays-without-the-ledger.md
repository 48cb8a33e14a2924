# Bug 1507: `set-relays` and a conviction take effect before their new relays have the ledger

**Open.** It is mended for `set-relays` in protocol version 5. A conviction is left.

**Found by** an independent model-run test of consensus.

**How it shows.** Two leaves became relays though they could not fetch the ledger. One relay then failed, and nothing settled with 85% of stake connected.

**Cause.** `awaitsNewRelays` left `SetRelays` out, so it waited only 26 s. A conviction is left out by choice.

**Fix.** The rule `SetRelaysAwaitsNewRelays`. It is in a version because relays that disagreed about the wait would refuse each other's candidates.

**Cost.** A list that drops a relay waits for its successors, so the dropped one reads on until then, or until the operators retract it.

**What is left.** If a conviction waited too, [one faulty new relay could block it](../limit-slow-new-relays.md). So it is the one exception that `Change.AwaitsNewRelays` names among the kinds that make relays, and a new kind waits by default. `governance` names a change's new relays, and says whether it waits for them, but not which of them are ready.

**Tried.** We made a conviction wait, and played three runs in the overlay's simulator. The stakes were 21, 16, 16, 26, 15 and 6. The convict has 26, and the new relay with 15 never gets the ledger.

| | It doesn't wait | It waits |
|---|---|---|
| The conviction is in force within 300 s | yes | no |
| A transfer settles once 21 has stopped | no | yes, with the convict's votes |
| It does once the convict has stopped too | no | no |

So waiting keeps the convict in office and leaves the chain at its mercy, and the marked test still fails. We took it back.

**Test.** `TestAListOfRelaysWaitsUntilItsNewRelaysHaveTheLedger`, `TestGovernanceNamesTheNewRelaysThatAChangeAwaits`. `TestTransfersAreOnTimeAfterAConvictionThoughANewRelayLacksTheLedger` is expected to fail.
