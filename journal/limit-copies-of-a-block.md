# Limit: a block can't be on more stake than an outage leaves

**Known issue.** The figures here are those of protocol version 3. From version 4 the share is [37.5%](../docs/specification/protocol.md). If ledger nodes with the ledger share of stake, which is 42% of all stake by default and 67% at most, are malicious or lose `ledger/` while the others lack the newest blocks, desks hold receipts for blocks that no ledger node has, and the chain stops until a copy turns up.
Keep relays' disks independent of each other, and run observers: [any copy gets the chain going](../docs/recovery.md#lost-blocks).

Let `S` be the stake that stores blocks, `a` the stake that may be offline, `f` the malicious stake, and `d` the honest stake that loses its disks.

A receipt must come while `a` is away, and all of `a` may be among `S`. Nobody can tell stake that is away from stake that is slow or cut off. So there is a run in which a receipt is given while only `S − a` has the block.
The malicious among those behave well until then, and throw their copies away afterwards. If the rest of them lose their disks, no copy is left. So **no protocol survives `f + d ≥ S − a`.**

Transfers must confirm with just under a third away, so `a` is a third. A Check certificate needs `S − a` of the core relays, and `spec/checks/shares.smt2` proves that anything less than that in `f + d` is survived.

What can still be chosen is `S`. Further relays are [a reserve](limit-ledger-nodes-that-fail.md), unless `check_stake_percent` is raised with them to the third column, rounded down:

| Relays hold | Relays, of the bench's 2,000 | `f + d` must be under | `d` beside a malicious third |
|---|---|---|---|
| 75%, the default | 198 | 41.7% | 8.3% |
| 90% | 569 | 56.7% | 23.3% |
| 100% | 2,000 | 66.7% | 33.3% |

Erasure-coded pieces on the leaves would raise `S` without more relays. But several times each block's bytes would go out before Ratify, leaves would have to sync them, and a small share of stake could read every transfer. We have not built that.
