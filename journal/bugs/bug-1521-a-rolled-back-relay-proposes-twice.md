# Bug 1521: a relay that is rolled back in a stall proposes twice, though its peers remember

**Found by** an independent model-run test of consensus, by reading. The test confirms it.

**How it showed.** A relay proposes in a stall, and its candidate is validated. It returns on a snapshot from before that, relies on its record, and proposes another block in the same iteration. That is evidence against it. Twelve rollbacks of real disks did not bring this about.

**Cause.** Peers remind a relay of its own Propose only through `Core.Backed`, which leaves out candidates that are validated or refused. By reading, `tallies.remember` also drops a vote at one height after an early vote at the next.

**Fix.** A relay reminds a returning peer of its last proposal at the open height, whatever became of that. It also keeps the peer's last vote, if that is below its highest. Release 0.3 takes both reminders. A peer can remind only of what it keeps, so a rollback of a whole machine still needs the manual's step.

**Cost.** Up to two more messages in the answer to a returning validator.

**Test.** `TestARelayThatIsRolledBackInAStallIsRemindedOfItsValidatedProposal` and `TestAVoteThatFollowsAHigherOneIsRememberedToo`.
