# Bug 525: the chain paused with a deep book

**Found by** an independent model-run check of the promises.

**How it shows.** Once, with a deep book and 36 ledger nodes on 32 cores, the chain paused for 11 s with no fault. The first checkpoint is a suspect.

No fix has been tried. In the simulator, 18 relays on four cores with the checkpoints' cost for 20 million positions kept no row waiting for over 3.6 s.

**A like pause** came in [the run that reproduced bug 300](bug-300-late-in-the-deep-books-audit.md), with 20 million positions and four ledger nodes on four cores. Its longest gap between final heights was 13.6 s. But its slow heights were 129 to 157, on full cores, and it passed height 11 with no such pause. So it doesn't bear out the first checkpoint, and may have another cause.

**Gone.** We played that second run again at `e018375b`: the same seed, four ledger nodes, and four cores of a machine that was full half of the time. Its longest gap was 4.6 s and its worst wait 3.9 s, where they had been 13.6 and 28 s. We credit [the flat records](../flat-trades.md), which took the garbage collector's work away, but did not bisect. It is one run, and we have not repeated the first, with 36 ledger nodes.

**Test.** `TestTheChainDoesNotPauseAsADeepBookFills` plays that, if `DEEP_BOOK_SCALE` is set.
