# Bug 681: a change waits only 26 s for its new relays

**Found by** an independent model-run review of the limits that our documents called those of any design.

**How it shows.** If new relays with over 3.3% of stake take longer to fetch the ledger, and faulty stake signs Ready and falls silent, transfers wait for them.

**Cause.** [Two promises can't both hold](../limit-slow-new-relays.md). But only the 10 s are the brief's. That a change takes effect with 70% connected is our own, so this is a choice.

**At first** we left it. Waiting for ever would mend it, but then one faulty new relay could block a conviction, or the retiring of a leaked key, until the operators acted.

**Tried.** We had relays and proposers wait for ever, but only for new relays with over 3.3% of stake. The test below then passed. But the stories `change-not-ready` and `sleeper` failed: their changes never started. Waiting so only in the operators' changes would still break the promise that a change takes effect with 70% connected, and we kept that.

**Fix.** We gave that promise up, since the brief's 10 s outrank it. A change of stakes or parameters waits without limit for new relays with over 3.3% of stake, and the operators can retract it. A conviction still waits only 26 s. Relays only withhold a Check, so no signing rule changes.

**Test.** `TestTransfersAreOnTimeAfterAFalseReadyThoughANewRelayLacksTheLedger`. It replaces a test that showed the stall. The two stories of the 26 s now promote their relay by a conviction.

**The simulator's operators had to learn it too.** With `--changes --rivals --grey --forgetful --cosigner-refs`, two of 3,000 new seeds failed, 270121110 and 270121367. In both, the simulator keeps the spare stake away after the faults, and a waiting change of stakes makes a relay of one of those validators. The change waits, as it should, and blocks go on. But nobody retracted it, so a retired validator that it would bring back said for five minutes that it had no stake *yet*, where the judge wants it retired.
The simulated operators now retract a change of stakes a minute after the faults, but only if new relays with the slack's stake are kept down or lie. The judge and its limits are as they were, and both seeds pass.
`tidelab sim handovers` had the old promise too, and failed whenever its victims included such relays. It now brings those back after measuring, and then requires every change.
