# Bug 525: the chain paused with a deep book

**Found by** an independent model-run check of the promises.

**How it shows.** Once, with a deep book and 36 ledger nodes on 32 cores, the chain paused for 11 s with no fault. The first checkpoint is a suspect.

No fix has been tried, and no test shows it. In the simulator, 18 relays on four cores with the checkpoints' cost for 20 million positions kept no row waiting for over 3.6 s.
