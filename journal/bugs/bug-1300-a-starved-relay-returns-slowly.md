# Bug 1300: a relay that is short of cores returns slowly

**Open.** It is what the fix of [bug 1272](bug-1272-a-slow-relay-chases-short-blocks.md) left. At full size the last relay has taken 24 to 28 s, and the limit is 20.

**Cause.** A checkpoint is 4 to 12 heights old when it is chosen, and more once it is imported. The rest must be replayed while the chain goes on. A relay that replays 1.5 heights a second, where one comes each second, takes 10 s for five heights.

**Test.** None. Play `starve` with a `restart` in `tidelab bench`, at a little under the cores that a ledger node takes to follow.
