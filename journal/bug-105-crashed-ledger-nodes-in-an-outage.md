# Bug 105: in an outage, a few ledger nodes that are down stop transfers

**Known issue.** A ledger node that is down counts like stake that is offline, although its validator votes. So with relays of 30% of stake away, ledger nodes of another 3.3% that keep crashing stop all transfers until some are back. Nothing is lost. Treat a ledger node that is down as urgently as a validator.

**How it showed.** On real processes, relays with 29.5% of stake were killed, and one ledger node with 5.3% was killed over and over. 70.5% was connected, and 4,236 rows of 12,000 were late, by up to 35 s. At `cf174e89` none was.
Meanwhile the status at times blamed offline stake or a closed port, and not the missing ledger node.

**Cause.** This is the price of [bug 1's fix](bug-1-receipts-for-lost-blocks.md). Beside such an outage, 8.3% of stake could lack its ledger node, and now 3.3% can. We keep that fix, since the old bug lost receipts.

**Fix.** None has been tried. While only relays store blocks, [every copy that is demanded is slack that is lost](limit-copies-of-a-block.md). To have both, more stake must store than is needed to check: leaves that each keep an erasure-coded piece, or a relay's validator that keeps the contents while its ledger node is down.

**Test.** `TestTransfersAreOnTimeThoughASmallLedgerNodeKeepsCrashingInAnOutage`
