# Bug 13: a gateway that had lost its journal overwrote unread confirmations

**Found by.** The review of the desks' and operators' commands.

**How it showed.** With `state/journal` gone, a restarted gateway numbered its replies from 1 again, and overwrote confirmations and their proofs.

**Cause.** A missing journal was taken for a first start.

**Fix.** A gateway refuses to start if its folders hold a file that the journal has not counted, or if the journal is new and the rest of `state` is not. That catches an old copy of the journal too, as long as one later reply, proof or message has been kept.

**Test.** `TestAGatewayWhoseJournalIsLostOrSetBackDoesNotStart`
