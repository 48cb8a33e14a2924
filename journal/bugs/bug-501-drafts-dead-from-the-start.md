# Bug 501: drafts were dead from the start

**Found by.** An independent model-run test of the clients.

**How it showed.** A fresh draft got `CHECK_HISTORY` if most of its desk's nodes were archives, if the buyer wrote it under a random ref, or if it was an amendment whose last signer uses UUIDs.

**Cause.** An archive has forgotten nothing, and the client took that for what the ledger needs. Only a sender can check its ref. An amendment's ref had the 32 bytes of a UUID, and those had taken all stems.

**Fix.** Nodes give `least_checked`. A drafter that is not the sender is told when its draft won't do. An amendment's ref has 30 bytes.

**Cost.** A buyer still can't draft under the seller's random ref. Random refs of 30 bytes would now do to an amendment what UUIDs did.

**Test.** `TestADraftThatIsReservedAtAnArchiveVouchesForItsRef`.
