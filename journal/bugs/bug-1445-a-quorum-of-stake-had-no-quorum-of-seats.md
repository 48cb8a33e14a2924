# Bug 1445: with just under a third of stake away, transfers stopped

**Found by** an independent model-run test of the votes.

**How it showed.** One validator with a third of stake less a little was killed. With 300 seats no transfer was ever confirmed again, and with 2,048 they stopped for up to 53 s. If it came back on an empty disk, it was never let in.

**Cause.** A quorum of stake is not always a quorum of seats. A draw gives each validator its fair number to within one, so 33.33% is nearly always 100 of 300. Every height then ended in an empty emergency block, and each of those doubled the wait for the next.

**Fix.** From protocol version 5, the whole table is the committee of the block that follows an emergency block. Any quorum of stake validates that one, and its quick success halves the wait again. Every vote names its parent's iteration, so a collector or a verifier needs nothing new to tell.

We weighed two other ways, and built neither. To accept a quorum of either seats or stake needs two sums in every tally, and a timer after which validators without seats vote too. To have all stake validate every block of emergency mode would add to the votes in every outage, when machines are busiest.

**Cost.** Nothing while no height ends empty. After one that does, validators without seats vote Validate too, at that height. On the brink, transfers may wait for one empty height. Verifiers of release 0.3 can't check such a block's receipts. **Versions up to 4 keep the bug.**

**Tests.** `TestAQuorumOfStakeConfirmsOnTimeWhateverTheDrawOfSeats`, of whose 20 cases 11 failed before. `TestAThirdLessOneUnitVotesAgainAfterLosingItsDisk`. `TestTheWholeTableIsTheCommitteeAfterAnEmergencyBlockFromVersion5`, whose cases the TypeScript verifier runs too. `spec/checks/committees.smt2` has the arithmetic.
