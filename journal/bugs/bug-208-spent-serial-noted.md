# Bug 208: a node that was behind made `--again` unsafe to run again

**Found by.** A tester of the fix for [bug 193](bug-193-retracted-and-made-anew.md), which caused it, on real processes.

**How it showed.** An amendment was retracted, made anew with `--again`, and retracted again. The same `--again`, through an observer that was cut off, said that the first was under way. Run once more through other nodes, it made a third.

**Cause.** The command noted the serial of the same amendment under way, in place of its own, on the word of a state that could be old.

**Fix.** It believes that one is under way only once it has seen it in a block of the present. If it gets no such block, it sends nothing, notes no other serial, and says that it doesn't know.

**Cost.** A command that sees the same amendment under way waits for one more block. Through a node that is behind, or in a stall, it waits until its `--timeout`, and keeps its own serial, which a later run may send.

**Rerun.** The command through the observer said that it didn't know. The next got the second amendment's receipt, and nothing waited.

**Today.** The commands keep no serials or tries of their own. An amendment names the one before it, and has a ref.

**Test.** `TestAnAmendmentIsNotCalledRetractedOnTheWordOfANodeThatIsBehind`.
