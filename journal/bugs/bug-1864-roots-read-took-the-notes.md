# Bug 1864: root's `status` took a desk's notes of refusals

**Found by** an independent model-run test of the fix of bug 1837, which caused it. No release had it.

**How it showed.** Root looked at a lapsed payment, and so made the file of notes its own. The desk's next refusal was not noted, but for a warning, and was paid twice after a restart.

**Fix.** Root gives a new file to the directory's owner. Other users who share a directory must still share the file, and are warned if they can't write it.

**Test.** `TestRootLeavesTheNotesToTheDesksOwner`, which runs only as root.
