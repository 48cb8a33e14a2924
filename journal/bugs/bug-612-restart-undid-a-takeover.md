# Bug 612: a validator's restart undid a takeover for good

**Found by** an independent model-run test of the core, on real processes.

**How it showed.** After a restart, a validator made its cut-off first machine active again, and never replaced it. No receipt came with 75% voting.

**Cause.** A ledger node that had yet to catch up was excused from everything, and dialled too few peers to know that it was cut off.

**Fix.** A remote ledger node dials all relays from its start. One that is cut off gives way to any standby, however far behind either is.

**Cost.** Remote ledger nodes that return together make their links at once.

**It came back** as [bug 1517](bug-1517-the-chain-stalls-beside-a-ready-standby.md), and is mended by [the third design](../twins.md#third-design-shared-work).

**Test.** `TestALedgerNodeThatIsCutOffIsReplacedHoweverFarBehindEitherIs`
