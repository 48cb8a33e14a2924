# Release 0.4 at full size

## The questions

[The last runs at full size](climbs.md) came before the changes to standbys, repair, rations and censoring. One machine can't hold 2,000 validators with up to 560 ledger nodes, and the simulator's costs are estimates. So these need the standard deployment:

1. With the default quotas and new seeds, does the final code give only right outcomes on the peak day, the black start, the crowded day and the upgrade day? How many rows are late?
2. What do this release's fixes cost, beside release 0.3 on the same files and machines? Has any later fix undone a gain?
3. Where does the time go now?
