# Bug 105: in an outage, a few ledger nodes that are down stop transfers

**Mended in protocol version 4,** by [the least share](../slack.md#version-4-half-of-the-relays-stake), which the rest of this page had refused. Ledger nodes with more than the slack still stop transfers, which is bug 83.

**Found by.** A review of the fix for bug 1, on real processes.

**How it showed.** On real processes, relays with 29.5% of stake were killed, and one ledger node with 5.3% was killed over and over. 70.5% was connected, and 4,236 rows of 12,000 were late, by up to 35 s. At `cf174e89` none was.
Meanwhile the status at times blamed offline stake or a closed port, and not the missing ledger node.

**Cause.** This is the price of [bug 1's fix](bug-1-receipts-for-lost-blocks.md). Beside such an outage, 8.3% of stake could lack its ledger node, and now 3.3% can. We keep that fix, since the old bug lost receipts.

**Fix.** In part. More relays used to raise the ledger share by all that they added, and so gave no slack. The share now follows from the *core*, which is the relays that the old defaults gave, and any others are a *reserve* whose votes count towards it.
It is raised only to stay over half of all relays' stake, for [bug 7](bug-7-two-builds-and-a-cut.md). So with the default parameters no table has a lower share than before. `spec/checks/shares.smt2` has the sums.

`minimum_relays` is now 24, where it was 8. **That helps only small networks,** where one ledger node may hold more than 3.3% by itself. On the 30 validators above, the worst wait fell from 35 s to 3.0 s.

The status now says that ledger nodes are down or out of reach, and a ledger node names the largest that it misses. It had blamed offline stake in the moments between a late certificate and the Ratify votes.

**What is left.** A network that has 24 relays anyway has no reserve by default, since every relay checks every transfer, and [crowded machines](bug-77-collapse-on-crowded-machines.md) have no room for more. A network of eight validators or fewer has nobody to add. [Some limit must remain](../limit-ledger-nodes-that-fail.md).

We tried making one validator in eight a relay, which gives the bench's 2,000 250 relays and about 7% of slack. In the simulator, `tag-team` then had no late row: 3.37 s at p99 and 5.00 s at worst, where another run with 198 relays had 3.31 and 4.14 s.
`cutoff-whales`, which has little time to spare, outgrew 14 GB after 45 s of its 180, and was stopped. So that is no default yet, and is the first thing to try again. `minimum_relays` at 250 gives the same relays. Neither of these has been built:

- A validator that keeps a block's contents while its ledger node is down. Execute would still need over half of the ledger nodes' stake, so relays with 75% would have 7.5% of slack, and a network of nothing but relays 20%. The validator would have to fetch, store and serve batches, and a block would need two certificates.
- Leaves that start a ledger node when the chain waits for one. A large ledger takes up to 30 s to fetch, so this would end such a stall, but not within 10 s. And on crowded machines it would add work just when there is too much.

**Cost.** Those 30 validators have 24 ledger nodes, and see every transfer, where 16 did. A network of up to 24 has no leaves. A reserve that takes the relays beyond 83% of stake raises the ledger share, to 50% at most.
A genesis that raises `relay_stake_percent` for the sake of more copies must now raise `check_stake_percent` too. All validators must have the same rule. No format changes.

**Why no threshold mends it.** Let relays hold `S`, and a certificate need `c`. Beside an outage of 30%, ledger nodes with `S − 30% − c` may fail. Beside a malicious third, disks with under `c − 33.3%` may be lost. Those add up to `S − 63.3%` whatever `c` is, so each unit of slack is taken from a receipt's safety.
We tried the least share, which is 37% or half of the relays' stake. This bug's test then passes, and bug 83's still fails. But so does `TestAReceiptOutlastsTheDisksOfTheOnlyLedgerNodesThatWorked`: the chain stops for good. So we dropped it. The status names the cause, and the remedy.

**Test.** `TestTheReserveStandsInForLedgerNodesThatFailInAnOutage`, `TestAStallForWantOfALedgerNodeIsBlamedOnIt`, `TestTransfersAreOnTimeThoughASmallLedgerNodeKeepsCrashingInAnOutage`
