# Bug 224: a receipt for `/dev/stdout` replaced the file that the output went to

**Found by.** A tester of the clients, on real processes. Writing files durably had caused it.

**How it showed.** A script ran with `>job.log`, and gave `--receipt /dev/stdout`. All that the log held was lost, earlier receipts too, and so was all that the script printed afterwards. The next such command exited with 1, though its payment had settled.

**Cause.** `/dev/stdout` was then a link to an ordinary file, so a new file was renamed over that.

**Fix.** If the path names the file that the program's output or errors go to, the receipt is written through that output. A tester then showed the same with `/dev/fd/3`, so such a descriptor is written through too. The first fix for that was [bug 241](bug-241-a-draft-was-added-to.md). A file that is reached by another way, such as a link to `/dev/fd/3`, is still replaced.

**Cost.** A crash can leave such a receipt half written. Running the command again gives it anew.

**Rerun.** The log keeps what it held, and both commands exit with 0.

**Test.** `TestTheFileThatOutputGoesToIsAddedToAndNotReplaced`, `TestADescriptorThatIsOpenForOutputIsWrittenThrough`
