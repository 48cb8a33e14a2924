# Bug 1425: a sese.023 that repeated a lock's allegement was a free delivery

**Found by** an independent model-run test of the connectors.

**How it showed.** A seller answered an allegement with the same amount and cash party. Its side had no lock, and a plain free receipt took the bonds.

**Cause.** An allegement names the agent as `DbtrAgt`. The gateway read only `Intrmy`, and checked no cash party of a free trade.

**Fix.** A free trade that names a third member as another cash party is rejected with `CASH`, if it has an amount or the gateway knows that member as an agent.

**Test.** `TestALockThatCannotBeHonouredIsRejected`.
