# Bug 446: an observer crawled through damage at one height a second

**How it showed.** An independent model-run test of storage found it. A block of a segment that was cut short was still missing after 90 s.

**The cause.** A repair gave up for a second whenever the block above its gap was damaged too.

**The fix.** It first reads on to the top of the damage.

**The cost.** None.

`TestOneTryAtARepairFindsTheTopOfTheDamage`.
