# Bug 1513: a ledger node never comes back if a new program is put in place before its validator restarts

**Open.**

**Found by** an independent model-run test of upgrades.

**How it shows.** A ledger node ended after the new program was installed. Its validator of release 0.2 started the new one, whose reports it could not read.

**Cause.** A validator starts its child by the program's path, and the child takes its validator to be of its own build.

**No fix was tried,** for lack of time. To start it from `/proc/self/exe` would help only validators that have that fix. For older ones, the local link must agree on a version, as the remote one does.

**Test.** `TestAValidatorStartsItsLedgerNodeFromItsOwnProgram` is expected to fail. It shows the first cause.
