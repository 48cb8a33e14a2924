# Bug 523: the judges excuse too much

**Found by** an independent model-run review of the tests and documents.

**How it shows.** The simulator excuses any panic after `rot`, and the audit every ending after a cut-off. 21 checks may go unexercised.

No fix has been tried, and no test shows it.

By reading, `scripts/promises/market.py` has the opposite fault: it may reject a debt that is rightly `failing` at a time that is no cut-off.
