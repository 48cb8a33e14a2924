# Bug 961: a key on a read-only mount can get a second signing record

**Found by** us, while we tried the page on containers.

**How it shows.** `init` marks a key as used with a file beside it, and goes on in silence if it can't write there. After a lost volume, a second `init` then makes an empty signing record, and the validator can sign twice. An empty disk without `init` is safe.

**Fix.** `init` writes the mark before the home, and fails if it can't. `--never-voted` lets an operator with a read-only key vouch for it. We also thought of making no signing record in that case, but then a network founded in containers could never start.

**Test.** `TestAKeyThatCannotBeMarkedGetsAHomeOnlyOnItsOwnersWord`.
