# Bug 462: cosigned trades and allegements are left out

An independent model-run test of the gateway found it. The second signer of a waiting transfer got no status. A new gateway gave no notice of what was already alleged.

**Cause.** Only the sender's trades were followed, in the history and in the list of open trades.

**Fix.** Cosigned trades are reported under `NONREF`, and a new gateway alleges what is listed. An allegement's `TxId` was its receipt's place in a block, which a list doesn't give, and is now made from its sender and ref.

**Cost.** A new gateway repeats the open allegements of the one before it, under the same `TxId`.

**Test.** `TestACosignedTradeGetsItsStatuses`, `TestANewGatewayGivesNoticeOfWhatIsAlleged`.
