# Bug 1375: an agent never started again after a restart of the network

**Found by** the last check, which restarted a network while locks were open.

**How it showed.** Once its owner had confirmed the restart, `tidewater agent` ended at every start with "the cursor is from before a restart". That told the owner to take back bookings and set a count, and the agent has no way to do either. Paid locks stayed locked, and new ones got no hashes.

**Cause.** The agent keeps its place in its feed, and such a place is refused after a restart. The two features were built side by side, and no test had both.

**Fix.** It forgets that place and its list of locks, and reads its history again. Each of its steps has a name that follows from the trade's terms, so it pays nothing twice, even if the restart has undone the start of a payment.

**What stays.** A restart that undoes receipts can't undo a payment in another system. If the kept chain lacks the lock, or it is cancelled before the agent is back, the buyer has paid for nothing. [The manual](../../docs/outside.md#running-an-agent) now says how to find those.

**Test.** `TestAnAgentGoesOnAfterARestartAndPaysOnce`.
