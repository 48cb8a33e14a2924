# Bug 1544: the gateway drops a hold if its first read fails

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A `sese.030` that could be read only at the second try moved to `read` with no reply, and its trade settled. An instruction in its place crashed the gateway.

**Cause.** A message is read several times. What it is about came from the first reading, and what was done from the last, and nothing checked that they agreed.

**Fix.** All readings go through `contentsOf`, which compares each with the checksum of the first. Once one has failed or differed, the message is rejected. That verdict is in the state, since later messages may have passed it: a release that a restart found readable would lift the hold behind it. We don't try again for the same reason, since all holds would have to wait for a file of unknown contents.

**Cost.** A passing failure of the disk rejects a good message, which must be sent again. A waiting message's row has a new optional field, and older states open as they are.

**Tests.** `TestAMessageIsCarriedOutOrRejectedWhicheverOfItsReadingsGoesWrong`, `TestAReleaseThatWasPassedUnreadDoesNotLiftTheHoldAfterARestart` and `TestTheOrderHoldsUnderSteadyArrivalsFailingReadsKillsAndANewUnit`.
