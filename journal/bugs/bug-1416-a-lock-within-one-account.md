# Bug 1416: a lock within one account got a late and garbled rejection

**Found by** a model-run trial of 19 odd or malformed locks, with real gateways, networks and an agent.

**Cause.** The reader didn't compare the two accounts. Only the last check before signing did, which comes after the agent has answered. The rejection was `OTHR`, with `to?account`, since a reason can't hold an underscore. Nothing moved.

**Fix.** The reader rejects it with `SAFE`.

**Test.** `TestALockThatCannotBeHonouredIsRejected`.
