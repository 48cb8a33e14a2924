# Bug 1518: a censor that says "replicated" costs a row two blocks

Found by a model-run study of runs with 2,000 validators on 122 machines of two cores.

**How it showed.** With a fifth of stake censoring, rows waited 4 s for each liar that they met. On real processes with cores to spare and long round trips, about 300 rows were late.

**Cause.** A client learned of the lie only from a block. If a block takes nearly its interval, the next has opened by then. It gave a busy member's submission only one more copy, and took that relay's word too. And it could not tell a lie from a late batch, so it blamed lightly, and chose the same liars again.

**Fix.** While a miss would cost two blocks, or once a liar has been caught, [a word is seconded](../seconders.md) by up to three more relays in turn. A relay is caught if a block missed its copy and a later relay lacked it, and is then left alone for ten minutes.

That first left 1, 1, 355 and 3 rows late in an independent model-run test on a full host. [The traces](../seconders.md#why-rows-were-still-late) showed words with no seconder, liars who seconded each other, and seconders that were asked too late. So a catch or a slow block now counts for [the words given before it](../seconders.md#seconding-what-is-on-its-way) too. Slow blocks bring three seconders, or at least one if relays are slow to answer. And a seconder waits only for the reading of a block that may have the row.

The case then had no late row in two runs, with worst waits of 7.3 and 6.5 s. With 30% censoring at 160 ms, and busy and quiet members, they were 5.5 and 6.5 s. The host was less full than in that test, and we did not run the old build beside these. On full cores censors can still make rows late, which is [bug 299](bug-299-censored-until-it-expired.md).

**Cost.** None on a calm day. Under censorship desks send each row up to four times, and relays send about 27% more bytes than on a calm day. On full cores with no fault, the worst wait is about 0.3 s longer.

**Tests.** `TestALiarCostsOneBlockThoughRelaysAreSlowToAnswer`, `TestAWordIsSecondedOnceBlocksTurnSlowOrALiarIsCaught`, `TestALiarCostsOneBlockThoughBlocksTakeNearlyTheirInterval`, `TestNoRowIsLateBehindLiarsHoweverBusyItsMember` and `TestARelayThatWasCaughtIsLeftAloneForMinutes`.
