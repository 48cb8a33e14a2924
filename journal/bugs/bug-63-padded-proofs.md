# Bug 63: one relay padded the proofs that others store and serve

**Found by.** The review of storage.

**How it showed.** An archive that caught up from a quick liar stored 23.9 MB where its peers stored 0.4, with proofs of up to 97 kB in place of 530 bytes.

**Cause.** Any later seal, with the headers in between, is a true proof, and the first true answer was stored. Observers did the same.

**Fix.** A proof of more than six headers is also asked of eight peers, drawn by stake, and the shortest that comes within 2 s is stored. Nobody is banned, since honest proofs are long where heights went unsealed. An observer ends a stream that brings such a proof, and takes the shortest of eight. Repairs count proofs against their rate.
The first fix missed two things on an observer. Its repairs turn to another gap after each stream, and had one doubt for all, so two blocks with long proofs were never repaired. And where few relays serve observers, eight streams took several rounds of all the others, which is minutes. A relay that is heard again after 5 s now ends the doubt of a new block.

**Cost.** Fetching a run of over five unsealed heights takes up to nine times the requests and up to 2 s more for each listing, and some seconds more on an observer, or one round of the relays if fewer than eight serve it. A liar can still pad a proof to six headers, or further if no honest peer that was drawn answers in time.

**Test.** `TestAPeerCannotPadTheProofsThatAnArchiveStores`, `TestLongProofsAreTakenIfNobodyHasShorterOnes`, `TestARelayCannotPadTheProofsThatAnObserverStores`, `TestAnObserverTakesLongProofsIfNobodyHasShorterOnes`, `TestTwoBlocksWithLongProofsAreRepairedInTurn`, `TestALongProofIsTakenOnceEveryRelayHasHadItsTurn`
