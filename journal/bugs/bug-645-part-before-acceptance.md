# Bug 645: a part is confirmed before its acceptance

**Found by** independent model-run tests of the gateway and the desks.

**How it showed.** A trade that settled in part as it entered got its `sese.025` before `AckdAccptd`.

**Cause.** One status carried both the acceptance and the reason why the rest waits.

**Fix.** The acceptance is a status of its own, as for a trade that settles whole.

**Cost.** One more reply for such a trade.

**Test.** `TestAPartIsConfirmedAfterItsAcceptance`.
