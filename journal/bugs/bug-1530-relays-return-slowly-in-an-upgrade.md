# Bug 1530: in a rolling upgrade, relays take up to 55 s to return

**Open.** Found by a model-run study of runs with 2,000 validators on 122 machines of two cores.

**How it shows.** Groups of 10 to 30% of stake were restarted at 10,000 rows a second. The median relay was back in 8 s, and 29 took over 20 s. Six rows were late, by up to 0.3 s, as a change of keys met a restart.

**Cause.** Of those 29 relays, 28 shared a machine with another, and typically had 0.05 core idle. So this is [bug 1300](bug-1300-a-starved-relay-returns-slowly.md) in an upgrade.

**Fix, in part.** [Priorities and chores](../returns-on-full-machines.md), [cheaper changes of keys](../leaves-in-a-change.md) and [a quicker opening](../opening-a-ledger.md). No row was late in any run of `upgrade-day`, of the old build either. [The slowest return](../climbs.md#what-stands-in-the-way) is no better.

**Test.** Bug 1300's `TestARelayThatIsShortOfCoresIsBackWithinTwentySeconds` is expected to fail, and shows the slow return.
