# Bug 729: the advice after two rotations went in a circle

**Found by** an independent model-run test of the fix of bug 722.

**How it showed.** In 18 of 105 races, `bucket rotate` said to recover, and `bucket recover` said to rotate.

**Cause.** The new message had dropped the step of moving the key aside, which mended each of the 18.

**Fix.** The step is back. No test holds the wording.
