# Bug 101: relays that disagree about a replay refuse an honest block

**Found by.** A review of the design for bug 74.

**How it showed.** In the mempool's model, a batch reached one relay just before a final block made its instructions void, and the proposer afterwards. The proposer left it out among other replays, and that relay refused the block. We have not measured the wait.

**Cause.** A relay asks whether an instruction can still get an outcome only once, as it checks the batch. A member can change the answer when it likes: by replacing its key, by settling the same terms with another expiry, or by signing what is about to be too old.
The second way is older than [the fix of bug 55](bug-55-old-replays-used-a-members-share.md), and the test fails on the code from before it too. That fix added the other two ways, which also need a member's signature on what has had no outcome.

It also worked the other way round: a proposer that took void instructions for fresh made a block that the others found thin.

**Fix.** A judge asks again about a batch before it blames a block for leaving that out. A proposer that can't take everything asks again about one instruction in 16, drawn at random, and about all of a batch in which that finds a change.
Both do so once for each final block at most. A judge that has yet to see the final block that a proposer has seen can still differ from it, for that moment.

**Cost.** In a backlog of three blocks a proposer makes about 8,000 more lookups, on its loop.

**Today.** [Lanes](../lanes.md) have replaced this mempool's claims, tabs and quotas. A block owes a lane its place whether or not its batches are replays.

**Test.** `TestNoBlockThatACensorFillsMayLeaveOutAQuietMember`, `TestARelayInsistsOnNothingThatABlockItMissedMayHaveHad`.
