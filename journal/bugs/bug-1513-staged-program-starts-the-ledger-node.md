# Bug 1513: a ledger node never comes back if a new program is put in place before its validator restarts

**Found by** an independent model-run test of upgrades.

**How it shows.** A ledger node ended after the new program was installed. Its validator of release 0.2 started the new one, whose reports it could not read.

**Cause.** A validator starts its child by the program's path, and the child takes its validator to be of its own build.

**Fix.** On Linux a validator starts its child from `/proc/self/exe`, which is the program that runs. It also tells the child its newest protocol version. A child that is not told, as by release 0.3 or 0.2, sends only the reports that the chain's version has, since any validator that runs supports that.

**Cost.** Such a child beside a validator of 0.3, on a chain of version 3, doesn't say whom it reaches. That validator is then ready for no change until its own restart.

**Test.** `TestAValidatorStartsItsLedgerNodeFromItsOwnProgram`. The second half was shown only on real processes, with release 0.2.
