# Bug 1448: two members could stop the settlement clock

**Found by** an independent model-run test of the ledger's rules.

**How it showed.** One member filled its room to wait, and then released four held trades a second. Each took a bond that the run had decided to deliver for the other member, so the run began again. The clock stood still for as long as that lasted.

**Cause.** Any request without room overtook the clock. Three strikes left out the sender's own trades, but a release debits the counterparty too, and a member that was left out still excused each further discard.

**Fix.** In protocol version 5 only a `HOLD` overtakes, and any other request without room is `too many open instructions`. A hold and a revocation move nothing, and stop only their own member's trades. So a member that is left out can cause no more discards, and it excuses none. A moment thus has at most one discard, and three for each member that does either. Version 4 keeps the bug.

We did not choose a smaller, fixed bound. Past it the clock would have to skip a slice that can't be booked, and strangers' trades in that slice would be refused.

**Cost.** A member with 131,072 instructions waiting and a full share must send a release, modification, cancellation or request about a lock again, under a new ref.

**Tests.** `TestReleasesWithoutRoomCannotKeepARunFromEnding`, and the script `contests` of `TestScripts`.
