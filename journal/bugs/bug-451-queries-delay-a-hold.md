# Bug 451: queries delay a hold

An independent model-run test of the desks' commands found it. Behind 200 queries on a day of 20,000 transfers, a hold took 21 s. Behind 100,000 files it took 9 to 12 s.

**Cause.** One turn answered all queries. A turn that claimed more files also took 256 instructions.

**Fix.** A turn answers four queries, and takes no new instruction until all listed files are claimed.

**Cost.** A very large batch starts later. Only the queries are mended. Every file before a hold must still be opened, and behind 100,000 it still took 9 s on three cores.

**Test.** `TestAHoldDoesNotWaitForQueries`.
