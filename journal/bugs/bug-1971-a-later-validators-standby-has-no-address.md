# Bug 1971: the standby of a validator that joined later has no address

**Open.** Found by an independent model-run test of the operators' tools, with [bug 1968](bug-1968-an-observer-never-reached-a-standby.md).

**How it shows.** `addresses.csv` takes only the founders' rows. So while such a relay's first machine is down, observers can't reach its standby, and desks only by `--node`. By reading, `build approve` and `canaries` ask only first machines, and a desk's `--own-node` replaces its relay's whole row.

**Cause.** The addresses that the chain publishes have no field for a standby.

**No fix has been tried.** It needs that field in signed amendments. There is no test, since nothing can name such an address yet.
