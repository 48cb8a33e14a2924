# Bug 1548: open linked trades slow the whole gateway

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** With 140,000 open trades in pairs, an idle gateway used 130% of a core, and 3,000 unrelated deliveries took 26 s in place of 4.

**Cause.** Each turn built the graph of all open links, to decide what may be sent. It also copied the list of changed entries, a map that was empty but had kept the size of the whole book.

**Fix.** The state keeps two indexes in memory: the entries that name each trade, and the sides between own accounts by their terms. A turn loads only the links that its own trades lead to. The list of changes is made anew after each save.

**Cost.** The indexes take a few hundred bytes for each linked trade. Nothing stored changes.

**Test.** `TestOpenLinksCostATurnNothingUnlessItsTradesLeadToThem`.
