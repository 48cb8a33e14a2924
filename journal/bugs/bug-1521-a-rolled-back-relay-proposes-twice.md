# Bug 1521: a relay that is rolled back in a stall proposes twice, though its peers remember

**Open.** Found by an independent model-run test of consensus, by reading. The test confirms it.

**How it shows.** A relay proposes in a stall, and its candidate is validated. It returns on a snapshot from before that, relies on its record, and proposes another block in the same iteration. That is evidence against it. Twelve rollbacks of real disks did not bring this about.

**Cause.** Peers remind a relay of its own Propose only through `Core.Backed`, which leaves out candidates that are validated or refused. By reading, `tallies.remember` also drops a vote at one height after an early vote at the next. The test doesn't cover that, nor a refused candidate.

**Test.** `TestARelayThatIsRolledBackInAStallIsRemindedOfItsValidatedProposal` is expected to fail. It passes if the candidate is not validated.
