# Bug 1518: a censor that says "replicated" costs a row two blocks

**Open.** Found by a model-run study of runs with 2,000 validators on 122 machines of two cores.

**How it shows.** With a fifth of stake censoring, rows waited 4 s for each liar that they met. On real processes with cores to spare and long round trips, about 370 rows were late.

**Cause.** A client learns of the lie only from a block. If a block takes nearly its interval, the next has opened by then. `noteMiss` then gives a busy member's submission only one more copy, which may go to another liar.

**Tried.** A client that trusts no single relay for 30 s after a miss had 0 or 1 late rows, and made relays send 28% more bytes. It failed three of the client's tests, and was not taken.

**Test.** `TestALiarCostsOneBlockThoughBlocksTakeNearlyTheirInterval` is expected to fail. It shows the cost of one liar, and not that of several in a row.
