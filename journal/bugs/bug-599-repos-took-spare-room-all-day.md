# Bug 599: repos took spare room at any time of day

**Found by** an independent model-run test of execution, by reading.

**How it showed.** A repo that was due at noon got spare room, if it closed as a day starts. So one member could have made [bug 287](bug-287-netting-waits-for-a-hostile-night.md)'s night at any time.

**Cause.** The rule looked only at the closing leg.

**Fix.** Such a repo gets spare room only if it is due as it enters.

**Cost.** Protocol version 3. A repo that is to open later within a day counts against its sender's share.

**Test.** The ledger's script `spare-room`.
