# Bug 623: a damaged `opening.state` was not named

**Found by** an independent model-run test of storage and catching up.

**How it showed.** A ledger node with an empty disk exited with "opening positions: malformed encoding".

**Cause.** The code that reads the file does not know its path.

**Fix.** The error names the file, and says to copy it again or move it aside. The node still stops, since the file may be another chain's.

**Cost.** None.

**Test.** `TestALedgerNodeNamesItsDamagedOpeningPositions`
