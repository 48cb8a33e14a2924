# Bug 685: a former relay waited for its dead standby before a new version

**Found by** reading the fix of bug 581. It was shown in a unit test only.

**How it showed.** A relay whose standby had never linked became a leaf. It was not ready for a new protocol version until it restarted.

**Cause.** It still expected both ledger nodes to support that version, though a leaf's execute nothing.

**Fix.** Only a relay asks them. That costs nothing.

**Test.** `TestARelayThatHasBecomeALeafWaitsForNoDeadStandby`
