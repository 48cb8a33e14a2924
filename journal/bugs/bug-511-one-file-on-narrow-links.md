# Bug 511: on narrow links, one member's file delays every other

**Found by** an independent model-run check of the promises.

**How it shows.** On narrow links, one member's large file can delay all others' transfers by 20 s.

No fix has been tried, and no test shows it.
