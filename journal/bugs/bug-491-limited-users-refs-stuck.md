# Bug 491: a limited user's refs got stuck

**Found by.** An independent model-run test of the clients.

**How it showed.** Up to 75 of a file's 101 lines stayed undecided because the firm had voided one. In TypeScript, a made-up ref could be neither sent nor voided.

**Cause.** One error went to every inquiry of a search, and a `VOID` names no account, so the user couldn't read it. TypeScript gave up at a withheld outcome.

**Fix.** Each inquiry has its own failure. A user reads a `VOID` of a ref with its prefix. TypeScript falls back on the keys of used refs, as Go does.

**Cost.** A user learns the names of void refs with its prefix.

**Test.** `TestARefThatALimitedUserMayNotReadHoldsUpNoOther`, and "a limited user's made-up ref goes through" in `sdk/typescript/test`.
