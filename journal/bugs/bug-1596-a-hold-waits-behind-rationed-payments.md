# Bug 1596: a rationed member's hold came too late, and its deliveries missed the cut-off

**Found by** an independent model-run test of the fix of [bug 1441](bug-1441-a-short-backlog-feeds-itself.md), which caused it.

**How it showed.** In a busy night a member's `serve` had 140,000 payments, which relays [rationed](../rations.md). A hold through the same `serve` took 8 s, and its trade settled first. And 50 covered deliveries from another account all ended as `missed the cut-off`. After two narrower fixes, a hold that followed its trade's answer at once still took 10 to 13 s.

**Cause.** A ration went by member, whatever the accounts. The client gathered everything with and behind the payments. It decided only once whether a hold might pass, by a list that could be a second old.

**Fix.** Relays ration only the sources that have made many wait, and name them when they refuse. The client looks through its backlog afresh several times a second, and sends ahead whatever stops something or is from another source, unless it may depend on something earlier. [The rations](../rations.md#by-source) have the design. A stop also passes a client that has its million outstanding, and `serve` keeps 8 MiB for requests of up to 64 KiB. No protocol version is needed.

**Cost.** An acknowledgement has a new, optional field. What is taken out of an envelope is signed twice. A flood from ever new accounts is rationed three blocks later than before. Each outstanding instruction takes about 70 bytes more. Whoever can guess a rationed account's name and asset can have a relay confirm the guess, since a ration is judged before the signatures.

**Open.** An envelope can't be cut without its keys. An observer takes a desk's envelopes at once, so the desk never hears of the ration, and what it has sealed with rationed payments waits with them. The desk does take a stop out once a block has missed it, which costs that a block. To do so for transfers, the observer would have to pass a relay's refusal on after it has acknowledged the submission, for which the stream has no message. The same holds for a client of 0.3, whose envelopes are taken only if they have nothing rationed. `TestADeliveryLeavesAnObserversEnvelopeOfRationedPayments` is expected to fail.

A later look, by reading only, found that the observer could have the desk send such an envelope again, and refuse it then. But its own client would still hold the first copy, which keeps any newer one of the same row from going ahead. And to seal a busy source apart at the desk leaves the case of two such sources. Neither was built.

The rationed transfers themselves count as of their arrival, so they can miss a cut-off too. That breaks "a backlog only delays". Release 0.3 kept it up to 131,072 waiting transfers, and refused covered ones beyond that, which was bug 1441.

Three waits remain by design. A request follows its own trade, also if that is rationed. A member whose waits keep coming from new accounts is rationed as a whole. And `serve` answers 429 to everything once small requests have filled it too.

**Tests.** The property is `TestARationedAccountDelaysNothingElseOfItsMembers`, in the simulator. Relays: `TestARationedMembersDeliveriesThatWouldNotWaitAreTaken` and `TestAFloodFromEverNewAccountsIsRationedToo`. The client: `TestAHoldPassesItsSendersBacklogButNothingAboutItsOwnTrade`, `TestAHoldIsNotSealedWithItsSendersPayments`, `TestATransferPassesARationedAccountUnlessItMayNeedSomethingThatStays`, `TestWhatGoesAheadLeavesACopyBeforeALaterRowAboutItsTrade`, `TestAHoldLeavesAnEnvelopeThatABlockHasMissed` and `TestAHoldDoesNotWaitForAFullClient`. `serve`: `TestABacklogOfLargeRequestsLeavesRoomForAHold`.
