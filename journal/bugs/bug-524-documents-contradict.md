# Bug 524: the documents contradict each other

**Found by** an independent model-run review of the tests and documents.

**How it shows.** The documents contradict each other in up to 16 places, and promise less than they should in 9.

No fix has been tried, and no test shows it.
