# Bug 476: an observer outlasted its permit, and a ban

**Found by** an independent model-run test of authority and keys.

**How it showed.** It read new blocks after its permit's expiry. After a ban it answered a revoked key from its old ledger.

**Cause.** Relays checked the expiry only as a stream opened. The observer did not count a ban as a refusal.

**Fix.** Relays check before every block, and a ban counts as a refusal.

**Cost.** In a stall, an observer also stops answering if most of the stake that it has asked serves no observers.

**Test.** `TestAnOpenStreamEndsWithItsPermit`, `TestABannedObserverAnswersNoDesk`.
