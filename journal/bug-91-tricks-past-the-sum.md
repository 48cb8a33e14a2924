# Bug 91: a forged ticket on a closing block, and other tricks that take the sum past 10 s

**Known issue.** An attacker with 30% of stake can now and then keep a transfer waiting for a few seconds over 10, by [combining known tricks](../docs/protocol.md#what-the-sum-does-not-cover) or by cutting off each relay as a desk turns to it. No answer is wrong: wait for the receipt, and don't send the transfer again under a new ref.

**How it showed.** A faulty collector put a ticket with no signature on a closing block, and relays sent their votes to it in place of the honest proposer. That could add 1.4 s to the protocol's sum of 9.8 s.
The protocol lists eight more tricks that the sum leaves out. On 40 equal stakes, `flicker` kept a simulated desk waiting for 10 s or more in 4 seeds of 231, and 12.9 s at worst.

**Cause.** A block's hash doesn't cover its ticket, and only the ticket of a block that a committee had validated was checked. For the rest, the sum has only 0.2 s to spare.

**Fix.** A block without a proposer may have no ticket, and whoever sends one with it is banned.
The other tricks are not mended, and nothing was tried. The largest terms of the sum are the censor's height (3.8 s) and the spoilt seal (1.2 s), so those are where to find room. `flicker` should first be played with the real client, which moves on from a relay sooner.

**Test.** `TestAClosingBlockCannotBeGivenATicket` passes. `TestRelaysThatAreCutOffInTurnKeepThePromisedWait` is expected to fail, though only with some seeds.
