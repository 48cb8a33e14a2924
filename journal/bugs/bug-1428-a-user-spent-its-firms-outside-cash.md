# Bug 1428: a user with one empty account spent its firm's outside cash

**Found by** an independent model-run test of rights.

**How it showed.** It bought one bond from a friend for EUR 900,000, with an agent, which debited the firm's bank account. No approval was asked.

**Cause.** The buyer of a lock signed only for the account that gets the bonds. The agent has one paying account for the whole firm.

**Fix.** From version 5 the buyer signs for all accounts. In version 4, whose results may not change, relays turn such a side away, so it takes a dishonest or older relay to get one in. A user with only some accounts can no longer buy through an agent.

**Test.** `TestScripts`, in `locks`, and `TestInVersion4ARelayKeepsAUserWithSomeAccountsFromItsFirmsOutsideCash`.
