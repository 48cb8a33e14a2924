# Bug 1518: a censor that says "replicated" costs a row two blocks

**Open.** It is mended only in part. Found by a model-run study of runs with 2,000 validators on 122 machines of two cores.

**How it showed.** With a fifth of stake censoring, rows waited 4 s for each liar that they met. On real processes with cores to spare and long round trips, about 300 rows were late.

**Cause.** A client learned of the lie only from a block. If a block takes nearly its interval, the next has opened by then. It gave a busy member's submission only one more copy, and took that relay's word too. And it could not tell a lie from a late batch, so it blamed lightly, and chose the same liars again.

**Partial fix.** While a miss would cost two blocks, or once a liar has been caught, [a word is seconded](../seconders.md) by up to three more relays in turn. A relay is caught if a block missed its copy and a later relay lacked it, and is then left alone for ten minutes.

**Cost.** None on a calm day. Under censorship desks send each row up to four times, and relays send 4 to 22% more bytes.

**What is left.** An independent model-run test ran the same case on a full host, and had 1, 1, 355 and 3 late rows, with waits of up to 11.3 s. Without censors none was late. [The traces](../seconders.md#why-rows-are-still-late) show words with no seconder, liars who second each other, and seconders that are asked too late. A trial with more seconders had no late row in two runs. It is not kept, since it gives up what protects relays that are short of cores, and was not measured there.

**Tests.** `TestALiarCostsOneBlockThoughRelaysAreSlowToAnswer` is expected to fail. It shows only a word with no seconder. What is mended has `TestALiarCostsOneBlockThoughBlocksTakeNearlyTheirInterval`, `TestNoRowIsLateBehindLiarsHoweverBusyItsMember` and `TestARelayThatWasCaughtIsLeftAloneForMinutes`.
