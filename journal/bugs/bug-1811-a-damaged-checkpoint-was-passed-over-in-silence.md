# Bug 1811: a damaged checkpoint was passed over in silence

**Found by** an independent model-run test of release 0.4, as a lead.

**How it showed.** A ledger node started from an older state and caught up, and its log gave the operator no sign of a failing disk.

**Cause.** `replica.Open` had no log.

**Fix.** It warns if it starts below the newest checkpoint on its disk. That costs nothing.

**Test.** `TestAStartWarnsOfADamagedCheckpointAndOfNoOther`.
