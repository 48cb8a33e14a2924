# Bug 614: after a stall, a takeover took over 100 s

**Found by** an independent model-run test of the core, on real processes.

**Cause.** The fix of bug 513. Others' outage counted as isolation, so turns doubled to 96 s. They were forgotten only after 96 s in which no block was ever seen waiting.

**Fix.** Isolation and waiting for a block are timed apart. Each forgets its turns after 6 s without lasting trouble, and a turn for isolation is at most 12 s.

**Cost.** In a long outage of others, twins change places about twice in 15 s.

**Test.** `TestATakeoverIsAsQuickAfterALongStall`
