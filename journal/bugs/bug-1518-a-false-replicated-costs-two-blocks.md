# Bug 1518: a censor that says "replicated" costs a row two blocks

Found by a model-run study of runs with 2,000 validators on 122 machines of two cores.

**How it showed.** With a fifth of stake censoring, rows waited 4 s for each liar that they met. On real processes with cores to spare and long round trips, about 300 rows were late.

**Cause.** A client learned of the lie only from a block. If a block takes nearly its interval, the next has opened by then. It gave a busy member's submission only one more copy, and took that relay's word too. And it could not tell a lie from a late batch, so it blamed lightly, and chose the same liars again.

**Fix.** While a miss would cost two blocks, or once a liar has been caught, [a word is seconded](../seconders.md) by up to three more relays in turn. A relay is caught if a block missed its copy and a later relay lacked it, and is then left alone for ten minutes.

**Cost.** None on a calm day. Under censorship desks send each row up to four times, and relays send 4 to 22% more bytes.

**Tests.** `TestALiarCostsOneBlockThoughBlocksTakeNearlyTheirInterval`, `TestNoRowIsLateBehindLiarsHoweverBusyItsMember` and `TestARelayThatWasCaughtIsLeftAloneForMinutes`.
