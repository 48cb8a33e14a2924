# Bug 30: a node on an old disk rejected a settled payment

**Found by.** The review of the clients and the API.

**How it showed.** An observer that was restored from a backup rightly withheld its final height, but rejected the retry of a payment that was signed with a key that the backup lacked. The desk believed its own node.

**Cause.** A rejection has no proof, but needed only the check that is enough for receipts. And it did not say at which height it was true.

**Fix.** A node that is not current turns nothing away. `Submit` fails as unavailable, and `Settle` lists the instruction under `ask_again`, which keeps the stream and its other instructions going. Rejections carry `final_height`, and the clients count none from below what they have verified.

**Cost.** `Acknowledgement` gains `final_height` and `ask_again`, and `SubmitResponse` gains `final_height`. A rejection takes 0.5 s more for each relay that is asked while it is behind. After a restart in a stall, a node rejects nothing until the chain moves.

**Today.** A rejection decides nothing, so a client has no node's word to forget.

**Test.** `TestAnObserverWithAnOldDiskRejectsNothingThatHasSettled`, `TestANodeThatIsNotCurrentSaysNothingUnproved`, `TestNoRejectionIsBelievedFromBelowWhatTheClientHadVerified`, `TestARelayThatWasBehindIsAskedAgain`, sdk/typescript/test/client.test.ts
