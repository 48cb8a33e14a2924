# Bug 1523: the manual's install waits for ever on a standby

**Found by** an independent model-run test of upgrades.

**How it shows.** The manual has each machine wait until `/health` answers 200. A ledger node that stands by answers 503, as `catching_up`, even while `tidewater_standby_ready` is 1. A first machine stands by once it has been restarted, so the install stops there.

**Cause.** `Node.assess` never counts a standby as caught up, and there is no condition for one that is ready.

**Fix.** At its address for administration, a standby answers 200, as `standing_by`, while it keeps up with a chain that moves, has an approved build, and on an archive has the history. At the desks' address it doesn't, since a load balancer may be asking.

**Test.** `TestAStandbyThatIsReadySaysThatItIsHealthy`
