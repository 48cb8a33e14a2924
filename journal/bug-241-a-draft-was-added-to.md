# Bug 241: a draft that was given as `/dev/fd/3` was added to, and so spoilt

**Found by.** A tester of the fix for [bug 224](bug-224-a-receipt-replaced-the-log.md), which caused it, on real processes.

**How it showed.** `cosign /dev/fd/3 3<draft` exited with 0, and left two JSON texts in the draft. A file of handovers fared the same.

**Cause.** Any file that a descriptor named was opened anew, and added to.

**Fix.** Only a descriptor that is open for writing alone counts as output, and it is written through itself. Any other file is replaced.

**Cost.** None.

**Rerun.** The draft settled, and the handovers could be read.

**Test.** `TestAFileThatWasGivenOpenForReadingIsReplaced`, `TestADescriptorThatIsOpenForOutputIsWrittenThrough`
