# Bug 587: a cosigner's request is answered for its own ref

**Found by** an independent model-run test of the fix of bug 582.

**How it shows.** A cosigner's `cancel` or `release` without `--target-sender` can succeed for an old trade of its own with that ref. Its `VOID` line looks as if it had worked. The cosigned trade goes on.

**Cause.** Neither `concludeRepeat`, which came with the fix of bug 500, nor `submit` has the check of `void`. A repeated `cancel` of a withdrawal that awaited approval also fails.

No fix has been tried, and no test shows it.
