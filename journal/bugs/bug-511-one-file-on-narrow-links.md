# Bug 511: on narrow links, one member's file delays every other

**Found by** an independent model-run check of the promises.

**How it shows.** On narrow links, one member's large file can delay all others' transfers by 20 s.

**Cause.** A cut was sized by processors, so the first one could fill a line for half a minute before anything looked slow. Then relays asked each other again and again for batches that were on their way, and a slowed relay refused quiet members too.

**Fix.** A batcher starts slowly, and has no more on its way than its links have been seen to carry in a second. On congested links it waits for two-thirds of the acknowledgements, asks for no batch until a block names it, and still takes single transfers.

| Ten validators and a file of 200,000 lines, one run each | Uplinks | Others' worst wait |
|---|---|---|
| Before | 5 Mbit/s | over 30 s |
| A slow start of the bulk lane alone. The file used the express lane too | 5 | 11.4 and 18.4 s |
| Of both lanes | 5 | 11.0 s |
| The same. 34 to 44% of what arrived was copies | 3 | 13.8 s |
| And no asking, with two-thirds of the acknowledgements. 8 to 22% was copies | 3 | 9.1 s |

At first a relay that no other acknowledged never left that slow start: a lone one with 70% of stake took 10 s for 100,000 lines, in place of 6. So did a network's only relay. Now one that can check a block by itself is not held back while it has no link. A fellow that is merely silent still counts, since a full line looks the same.

**Cost.** A relay that has just started needs two or three cuts to reach its full speed. For 2 s after congestion, a batch that was lost is fetched only once a block names it.

**Test.** `TestOneMembersFileOnNarrowLinksKeepsNoOtherWaiting`, `TestARelayThatNeedsNoOtherIsNoSlowerWhileItsFellowIsDown`
