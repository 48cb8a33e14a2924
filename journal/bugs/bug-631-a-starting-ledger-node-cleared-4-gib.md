# Bug 631: a ledger node could clear 4 GiB as it started

**Found by** the full test suite, run beside other load.

**How it showed.** Twice, a test's new devnet had no final block within a minute. Ten devnets on three cores showed two groups: 29 ledger nodes opened after 15 s, and 11 after 53 to 60 s. In another such run, 5 of 40 had taken over 2.5 GiB, and the others 100 MiB. All of those were built with the race detector. None of 40 plain ones did it.

**Cause.** That of bug 516. A ledger node allocated 4 GiB, to mark those addresses for huge pages, and Go clears all of a range if any page of it has been used. Nothing ensures that no page has been freed by the time `main` runs. We first suspected the node's low priority, and then its staggered start.

**Fix.** The node no longer asks for huge pages. Go has no supported way to do that, and the kernel's setting `always` gives them anyway. It has since [asked again](../cheaper-rows.md), in slabs of 8 MiB, of which Go clears only those that overlap used pages.

**Cost.** With the setting `madvise`, executing takes about a tenth longer, by the figures in [hot-path](../hot-path.md). We didn't measure that alone again. With every fix up to `faa8d3c7`, a bench of 16 validators at 20,000 rows a second took 441, 450 and 455 s of the processor, against 429, 431 and 474 s at `13152dee`, in alternating runs on 32 cores.

**Test.** `TestALedgerNodeReservesNoHeap`, `TestTheHeapIsMarkedAndNotTouched`
