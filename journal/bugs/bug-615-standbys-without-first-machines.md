# Bug 615: standbys never linked while their first machines stayed down

**Found by** an independent model-run test of the core, on real processes.

**How it showed.** Three of four relays ran on their standbys. When the fourth died, no receipt came.

**Cause.** No peer knows a standby's address.

**Fix.** A remote ledger node also calls a peer's validator, which passes the connection on to its standby. It does so only while there is no first machine to go back to, since desks know only that one.

**Not chosen.** A second published address would change the table's format. Telling peers the address of the link would fail where that is private. We first had only a ledger node that had taken over make such calls, but one that is active from its start doesn't know that it is the standby.

**Cost.** A link between two such standbys runs through one validator's process and line. It needs this build at the caller and at that validator.

**Test.** `TestStandbysReachEachOtherThoughTheirFirstMachinesStayDown`
