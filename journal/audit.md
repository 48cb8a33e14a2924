# The audit

**Problem.** The bench's report was written with the node in view, so both could share a misunderstanding. The audit was
written from the documents, the public packages and the bench's recording code, without reading the core, the ledger or the report.

**Rows without an answer** may or may not have settled. Giving up on the replay would leave the runs that went worst
unchecked, so each position is a range, which widens as such rows fall due. In a run that stalled for good, with 5,958
instructions unanswered, that left 7,826 outcomes and 5,506 positions to check.

**Stalls.** Receipts that were on their way rightly arrive after a quorum is lost, and a grace period for them would be a
guess. The audit asks instead whether anything that was first *sent* in the stall was confirmed in it, which needs none.

**A loophole to avoid.** If restarted validators count only once they say that they vote, a network that never
comes back from a power cut is never owed anything. Hence `votes-again`, and `answered` counts an intact disk at once.

**Against the report.** On two runs of 100 validators that missed the 10 s, the audit counted 31,669 and 143,117 late rows,
and the report 31,655 and 143,117.

**Cost.** A made-up record of 2,000 validators, 1,020,000 rows and 696,000 reports takes 20 s and 1.4 GB, with two cores of a busy machine.
