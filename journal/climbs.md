# Climbing out of trouble, at full size

## The questions

One machine can't hold 440 ledger nodes, and the simulator's costs are estimates. The collapses come from what a packet, a page fault and a neighbour cost on a two-core VM. So these need the standard deployment:

1. Where does the time of `rough-start`, `crowded-day` and `upgrade-day` go before any cure? Are they as hard as the independent runs that found bugs 1528 to 1530?
2. With the first cures in, what is left?
3. Does the final code meet the figures, beside `d6e4ef6e` on the same machines? What did the cures cost the peak day, the grey day and the night?
