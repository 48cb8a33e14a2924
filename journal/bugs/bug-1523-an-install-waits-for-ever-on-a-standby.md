# Bug 1523: the manual's install waits for ever on a standby

**Open.** Found by an independent model-run test of upgrades.

**How it shows.** The manual has each machine wait until `/health` answers 200. A ledger node that stands by answers 503, as `catching_up`, even while `tidewater_standby_ready` is 1. A first machine stands by once it has been restarted, so the install stops there.

**Cause.** `Node.assess` never counts a standby as caught up, and there is no condition for one that is ready.

**Test.** `TestAStandbyThatIsReadySaysThatItIsHealthy` is expected to fail. It runs real nodes, so the suite passes either way.
