# Bug 1786: rows wait at the desk while votes are slow

Found by a model-run study of the clients' traces of a crowded day with 440 relays.

**How it showed.** 37% of the day's rows missed a block. While pairs took 5 to 11 s, each traced client sealed one envelope every 4.0 s from 62 s to 110 s, though relays had room.

**Cause.** The client took slow blocks and a row that had waited 7 s for an overload, and gathered for 4 s. Under slow votes every row waits so long.

**Fix.** [It gathers for 2 s](../rows-in-slow-pairs.md) while blocks are over 4 s apart, unless relays have lately had no room.

**Cost.** Twice the envelopes at such times. Past the machines' capacity, the simulated p99 rose by 3%.

**Test.** `TestRowsAreKeptOnlyBrieflyWhileBlocksAreFarApartAndRelaysHaveRoom`.
