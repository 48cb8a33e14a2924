# Bug 731: two spellings that are submitted at once both settle

**Mended** by [refusing such refs](../exact-refs.md), which replaces all that follows. Its test is `TestEveryColumnWithARefIsCheckedAsTheFileIsRead`.

**Found by** an independent model-run test of the fix of bug 715.

**How it shows.** In a stall of 5 s, a file and its respelt copy were submitted 3 s apart on one machine. Both settled, in 5 turns of 12.

**Cause.** Both wake on one block, and read the machine's notes before either has written its own.

**Fix.** None was tried. A lock from the reading to the note should do.

**Test.** It has none of its own. That of bug 715 shows the same outcome when a note is missing.
