# Bug 101: relays that disagree about a replay refuse an honest block

**Known issue.** A faulty relay that has one member's key, and keeps blocks full, can have honest proposers refused, which costs an iteration each time. Nothing is lost or wrongly settled, but transfers wait longer. Remove the relay that fills blocks with replays.

**How it showed.** In the mempool's model, a batch reached one relay just before a final block made its instructions void, and the proposer afterwards. The proposer left it out among other replays, and that relay refused the block. We have not measured the wait.

**Cause.** A relay asks whether an instruction can still get an outcome only once, as it checks the batch. A member can change the answer when it likes: by replacing its key, by settling the same terms with another expiry, or by signing what is about to be too old.
The second way is older than [the fix of bug 55](bug-55-old-replays-used-a-members-share.md), and the test fails on the code from before it too. That fix added the other two ways, which also need a member's signature on what has had no outcome.

**Fix.** None yet, and none was built. A judge could ask again before it blames a block. But the attack also works the other way round, by argument: a proposer that takes void instructions for fresh makes a block that the others find padded.
Asking again about all that waits, after each final block, would end both, but adds the most work in a backlog, which [already feeds itself](bug-77-collapse-on-crowded-machines.md). If [a block owed by lanes](rationing.md#what-a-block-owes), no judgement would depend on what is a replay.

**Test.** `TestWhatAFinalBlockHasMadeVoidIsNotHeldAgainstAProposer`
