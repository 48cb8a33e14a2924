# Bug 241: a draft that was given as `/dev/fd/3` was added to, and so spoilt

**Found by.** A tester of the fix for [bug 224](bug-224-a-receipt-replaced-the-log.md), which caused it, on real processes.

**How it showed.** `cosign /dev/fd/3 3<draft` exited with 0, and left two JSON texts in the draft. A file of handovers fared the same.

**Cause.** Any file that a descriptor named was opened anew, and added to.

**Fix.** A descriptor counts as output only if it is open for writing alone, or would add to the file's end, and it is written through itself. Any other file is replaced. We first left out those that are open for reading too, and a tester showed bug 224 again with them.

**Cost.** A draft that is opened for reading and appending is still added to.

**Rerun.** The draft settled, and the handovers could be read.

**Test.** `TestAFileThatWasGivenOpenForReadingIsReplaced`, `TestADescriptorThatIsOpenForOutputIsWrittenThrough`
