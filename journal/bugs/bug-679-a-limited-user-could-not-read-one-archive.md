# Bug 679: a limited user could not read pruned history from one archive

**Found by** an independent model-run test of the clients, with relays that had pruned.

**How it showed.** `export` and TypeScript's feed told a user that is limited to some accounts to add an archive, though one was in reach.

**Cause.** Withheld outcomes counted only once a third of stake had withheld some. Relays that had pruned them said only "not found".

**Fix.** Both clients also ask credible nodes for the user's rights, which every relay knows.

**Cost.** One more query. An archive alone, with under a third of stake, still can't say that a user is limited, unless it is the desk's own.

**Test.** `TestRelaysThatHavePrunedStillSayWhetherAUserIsLimited`, and "those that have pruned the history still say whether a user is limited". Both also check that the archive can't hide outcomes from another user.
