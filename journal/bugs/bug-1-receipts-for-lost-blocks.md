# Bug 1: desks held receipts for blocks that were on no disk

**Found by.** The review of storage, and the review of the limits that our documents admitted, and the outside check of the promises, and the review of changes of stake, keys and versions.

**How it showed.** Ledger nodes with 37% of stake confirmed transfers alone while the others were cut off or down, and then lost their disks. 194 of 236 transfers with verified receipts were on no disk, and the chain never moved again. Seed 6204075 with `--changes` met it by chance.

**Cause.** A Check certificate needed only enough stake to have one honest signer. But Check is also the only promise of storage, and the chain never waits for the other ledger nodes. The documents' "round trip or two" had no bound.

**Fix.** Check needs all the relays' stake, less what a quorum can spare: 41.7% by default, and more wherever the relays hold more. Relays that are added as [a reserve](bug-105-crashed-ledger-nodes-in-an-outage.md) are left out of that sum. [No protocol can ask for more](../limit-copies-of-a-block.md).
Beyond that, a relay's status says which blocks its ledger node lacks, and [any copy gets the chain going](../../docs/recovery.md#lost-blocks).

**Cost.** Slack. A ledger node that is down or behind now counts like stake that is offline. With 30% away at random, 79% of the remaining ledger nodes must keep up, where it was 70%. If all that is away is relays, it is 93%, where it was 82%. Of four equal relays it takes three.
All validators must have the same threshold. Receipts and their verifiers are unchanged.

In the simulator, on 2,000 validators, no row was late before or after. Each figure is one run.

| p99 and worst wait | At `cf174e89` | Just before the fix, `7ccbc150` | With it, `9c09cd11` |
|---|---|---|---|
| `cutoff-whales` | 7.05 and 9.38 s | 5.80 and 6.31 s | 7.96 and 9.39 s |
| `tag-team` | 3.27 and 3.57 s | 3.25 and 3.94 s | 3.31 and 4.14 s |

**Test.** `TestAReceiptOutlastsMaliciousStakeAndOneLostDisk`, `TestAReceiptOutlastsTheDiskOfTheLargestRelay`, `TestAReceiptOutlastsTheDisksOfTheOnlyLedgerNodesThatWorked`, `TestABackupGetsTheChainGoingWhenAllWhoCheckedItsBlocksLoseTheirDisks`, `TestAnObserversCopyGetsTheChainGoingWhenEveryLedgerIsLost`
