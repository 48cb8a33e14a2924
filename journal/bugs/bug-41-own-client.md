# Bug 41: a gateway took its own member for a client

**Found by.** The review of the desks' and operators' commands.

**How it showed.** Once a later member's admission was pruned, its gateway sent the member's own BIC as the client, and the trade did not match.

**Cause.** A BIC at the head of the member's own chain that is not the member's is its client. An unknown BIC of the member's was taken for none.

**Fix.** If the gateway can't prove its member's BIC, it rejects such a message with `ICAG`, and says to name the member by number.

**Cost.** Such a member must name itself by number, or let its gateway reach an archive once.

**Test.** `TestAMemberWhoseAdmissionIsPrunedIsNotTakenForItsOwnClient`
