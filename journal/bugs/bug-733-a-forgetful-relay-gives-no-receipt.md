# Bug 733: a relay gives no receipt for a repeat, though it has the block

**Found by** new seeds of the simulator.

**How it shows.** With changes of the table and a ledger that remembers few refs, one relay answered a repeated request for 90 s with "has been used, perhaps by this very instruction". That is true, but it had the block.

**Cause.** Not traced, and no fix was tried. `a91b0975` fails on that seed too.

**Test.** `TestAForgetfulRelayFindsEveryReceiptWhoseBlockItHas` fails at `76608ced`. Its seed has gone another way since, so it no longer shows the bug. It must still break no other promise.
