# Bug 440: one slow call made an observer miss a fork

**Found by** an independent model-run study of tests that fail now and then.

**How it showed.** A relay showed a rival handover, but one call to it took 5 s. The observer raised no alarm, and left that relay alone for ten minutes.

**Cause.** `findRival` gave the same answer for "no rival" and for "out of time", so the relay was taken for a liar.

**Fix.** A search that runs out of time is an error of its own, for both callers. The relay is then asked again like any slow one.

**Cost.** A liar that also stalls the search gets another turn once every other relay has had one.

**Test.** `TestAnObserverFindsARivalHandoverThoughOneSearchRanOutOfTime`
