# Bug 770: desks sent rows again minutes late

**Found by** a model-run load test, at 10,000 rows a second with 30% of stake away. It was seen once.

**How it shows.** Desks sent 19,000 rows again, up to two minutes after the first time. Hundreds waited 10 to 30 s, while new rows took 2 s.

**Cause.** Not traced.

**Test.** None yet.
