# Limit: a third of stake that has forgotten its votes can't safely resume

**Known issue.** If a third of stake or more loses its signing records at once, the chain stalls until operators [override enough of them](../docs/recovery.md#a-stall). Keep validators' disks independent of each other.

Let `L` (36%) have lost its records. Split the rest into `M` (31%) and `H` (33%). Everyone is connected, and `M` and `H` both say that the last votes were at height 100.

In one run that is true. In another, `M` is malicious, which the promises allow. `L` and `M` are a quorum, and while `H` was cut off they sealed height 102 and gave a desk its receipt. Then `L` lost its disks, and `M` says that nothing happened.

`L` and `H` see the same in both runs, even after hearing from every validator. So if they make a new height 101 in the first, they reverse a confirmed transfer in the second, with under a third of stake malicious.
That promise comes first, and a loss of a third or more is allowed to stall the chain.

Nothing else on the network helps. The ledger nodes that checked height 102 may all be in `L` and `M`, which hold more than a Check certificate needs. Desks hold receipts, but no desk can show that none of the others does.

The argument needs `L` and under a third to be a quorum, so it holds wherever `L` is over a third, unless stakes are so lumpy that no such `M` can be picked. Under a third, the rest are a quorum, the chain moves, and `L` comes back by itself.
It leaves out exactly a third, as with one validator of three. `L` could then go on after hearing from every other validator. A third is allowed to stall it, so we have not built that.

Only someone who knows more can end the stall: operators who have asked the desks for their newest receipts, or who trust each other. `tidewater override-record` is how they say so.

`TestTheChainResumesByItselfAfterOverAThirdLoseTheirDisks` plays the first run, and is expected to fail.

## Fewer records, beside an outage

The same holds wherever lost and absent stake together are over a third. Let `A` (28%) be away, `L` (6%) have lost its record, and `M` and `H` have 33% each.

In one run `A` is simply down. In another, `M` is malicious, and `A`, `L` and `M` sealed height 102 while `H` was cut off. Then `A` was cut off, `L` lost its disk, and `M` says that nothing happened.
Again `L` and `H` see the same in both. To go on in the first is to reverse a confirmed transfer in the second. So a validator without its record can't count towards the 70% until the chain has moved: [bug 518](bugs/bug-518-lost-disk-in-an-outage.md).
