# Bug 1116: a client that banned every relay before its first block stayed silent for ten minutes

**Found by** a run at full size, whose desks first reached the last run's nodes. Those had the same keys and another chain.

**Cause.** A client for which no relay works lifts its bans and warns, every 5 s. It did neither until it had verified a block, since a new network has none to show.

**Fix.** It does both whenever it has banned anyone.

**Test.** `TestAClientThatHasBannedEveryRelayBeforeItsFirstBlockTriesThemAgainToo`.
