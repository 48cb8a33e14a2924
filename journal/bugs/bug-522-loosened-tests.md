# Bug 522: tests were loosened

**Found by** an independent model-run review of the tests and documents.

**How it shows.** 19 tests and checks were loosened with no replacement as strict. Five failed with their old limits.

**Put back.** The poll's test awaits every node again. [Bug 512](bug-512-weights-hardly-counted.md) has the mempool's tests.
The judge's budget of work counts the chain's heights again, and not each validator's own. Every trial of `TestSmallTrials` runs with leaves again, and also without.

**Tried.** The fork's test sends each amendment eight times. With one copy it fails in its setup, since a relay of the other chain may get that copy. What it asserts is unchanged.

**Open.** The others have not been tried: the console's repeated stall, the archive's retries, the backlog's envelopes, the tutorial's coupon, the checker's allowances, and the night's 60 s.
