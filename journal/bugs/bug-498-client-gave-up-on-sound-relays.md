# Bug 498: a Go client gave up on sound relays for good

**Found by.** An independent model-run test of the clients.

**How it showed.** A desk sent open trades again to await their endings. Later its one near relay was killed, and it got no receipt from the three others.

**Cause.** When a tail took a submission over, its copies were dropped without `release`. One that was on its way stayed in its relay's `owed`, so that relay counted as stuck for ever.

**Fix.** `withdrawAll` releases each copy. The other places that drop copies release them, or have dropped the link.

**Cost.** None.

**Since then** [the client has been rebuilt](../simpler-client.md). It works out what a relay owes from the copies, so the count has gone, with its test.

**Test.** `TestHoweverAClientHasJudgedItsRelaysItGetsItsReceipt`, whose first case has every relay seem stuck.
