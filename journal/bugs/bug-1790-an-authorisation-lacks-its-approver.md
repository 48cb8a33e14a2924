# Bug 1790: an authorisation silently lacks its approver

Found by an independent model-run test of starts and returns.

**How it showed.** A trade awaited approval, an archive was killed, a colleague approved, and the trade settled. The archive returned by a checkpoint. Until its gap was repaired, it gave an authorisation that said `settled`, named no approver, and passed `verify`.

**Cause.** `Replica.Approvals` gave what it could find, so a ref that it did not find counted as unused. A gap, an index that lagged, a damaged block, or a bucket that was slow or out of reach each dropped an approval. The proof also stopped without a word at 32 approvals.

**Fix.** For each key that could have approved, the answer is yes, no or can't tell. It is no only if the ledger remembers that the ref is unused, or if memory, the index and the bucket between them cover every height at which the instruction can have waited, and each place that they name can be read. A bucket now says up to which height it has searched. Any can't tell, or a first leaf that can't be found, makes the call `unavailable`. An instruction whose first leaf did not await approval needs no search. More than 32 approvals are an error.

**Not chosen.** Failing only if no approval is found misses the second of two. Failing at any gap would refuse ordinary instructions too.

**Cost.** An archive refuses such an authorisation until the blocks are repaired and indexed. Its index notes only the first block that it has passed over, so until that comes it also refuses later ones whose refs the ledger and its memory have forgotten. An instruction with over 32 approvals has no authorisation, though each approval has its own. No format changes.

**Tests.** `TestANodeGivesAllOfAnInstructionsApprovalsOrSaysThatItCannotTell`, `TestADamagedBlockHidesNoApproval` and `TestApprovalsInABucketAreAllFoundOrElseUnknown`.
