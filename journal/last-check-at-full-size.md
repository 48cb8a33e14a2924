# The last check at full size

## The questions

One machine can't hold 2,000 validators with 198 ledger nodes, and the simulator's costs are only estimates. So these need the standard and the roomy deployment:

1. Where does a peak day's wait go, machine by machine, and at what rate does the network stop keeping up? This comes first, on a short loan, since it tells what to speed up.
2. Does the round's final code meet each day of the target, beside `76608ced` on the same machines?
