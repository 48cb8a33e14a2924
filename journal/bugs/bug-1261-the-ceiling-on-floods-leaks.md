# Bug 1261: large envelopes get past the ceiling on floods

**Open.** [A review](../review-of-records-turns-and-batchers.md) saw 600 to 900 KB in each block under a level of 64 KiB. That breaks the specification's ["a lasting flood gets only spare time"](../../docs/specification/network.md#overload) where relays have less to spare. It breaks nothing in the list of promises, whose waits assume that nobody floods the blocks.

**Cause.** By the code there are three.

- `isAtCeiling` counts what a member has waiting, and not what it asks for. So every relay takes one more envelope, of up to 512 KiB, before it hears of the others'. A backlog travels in just such envelopes.
- `expressAllowance` sets no bound after a block in which the member had under a quarter of its level in express lanes. What a cut puts there is not counted as waiting in bulk, so the door opens again. The next block is held to the level, which lifts the bound for the one after.
- The level counts once for the bulk lanes and once for the express lanes. That is meant, but `adjust` treats it as the member's whole load.

We held the level at 64 KiB among five relays, and read five blocks of each case:

| The member's KiB in a block | Through one relay | Through five |
|---|---|---|
| Single transfers | 90 | 219 to 236 |
| Envelopes of 50 | 105 | 105 to 255 |
| Envelopes of 1,000, which count 85 KiB | 85 to 685, the most all in express | 428 to 771 |

**Why it is not mended.** The level halves with every slow pair, whatever made that slow. Beside a slow disk, the leak is part of what keeps an honest busy member's rows in time. So first the level must stop falling when less load doesn't make pairs quicker. Then a relay can carry what a member has had over its level into later blocks, as a debt, for both kinds of lane. That needs the review's case and the grey day again.

**Tried.** We built two steps, and read four blocks of the marked test with each. It allows 213 KiB.

| The member's KiB in each block | Through one relay | Through five |
|---|---|---|
| As it is | 171, 85, 85, 514 | 857, 428, 428, 771 |
| `expressAllowance` always bounds a member that has a ceiling | 85 in each | 428 in each |
| And what it had over twice its level is a debt | 85 in each | 428, 0, 0, 0 |

So the mean can be held, but no single block can: each relay takes one envelope before it hears of the others'. The debt also shuts the member out for three blocks, which would make an honest one's rows late. We kept neither, since the level still falls beside a slow disk.

**Test.** `TestAMemberThatSendsLargeEnvelopesKeepsToItsCeiling` is expected to fail.
