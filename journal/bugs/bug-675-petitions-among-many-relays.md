# Bug 675: a petition was too large for the express lanes of very many relays

**Found by** arithmetic, on a lead from an independent model-run test of the core's ordering.

**How it showed.** A table of 2,000 equal stakes has 1,406 relays, which took no load over 2,091 without a dispatch. New keys make a petition of about that load before their addresses are added, and a petition can have no dispatch. We ran no such network.

**Cause.** The express lanes shared 6 MiB, however many they were.

**Fix.** Each has at least 8 KiB, if a quarter of a block has room for that. By default that changes only networks of over 768 relays, and is enough for 2,000. With small blocks a petition can still be rejected: that is bug 683.

**Cost.** There, faulty relays can have up to twice as much waiting with no member's key.

**Test.** `TestAPetitionFitsTheExpressLanesOfAFlatTable`
