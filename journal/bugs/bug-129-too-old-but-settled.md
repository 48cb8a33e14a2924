# Bug 129: a command that was run again after the window said `never was` of a payment that had settled

**Found by.** A tester of the clients and connectors, on real processes.

**How it showed.** One machine noted a signing time and was killed. A standby settled the same instruction. After the window the first machine's command was rejected: it "never was" carried out, "but another instruction used its ref". That other instruction was this payment.

**Cause.** The commands looked for an earlier copy only after the outcome `ref already used`.

**Fix.** They also do after that rejection, and so get the first receipt. See also [bug 123](bug-123-settled-but-called-refused.md).

**Rerun.** `pay` and `submit` now get the first receipt.

**What the fix left.** `cosign --submit` still said `never was`, and is mended as in bug 123. So did any command whose own archive lacked the standby's block, in 3 runs of 4: what an archive says of a copy that is too old is true at any height, but that nothing has used the ref is true only at its own. Now after every `never was` the command asks until nodes show a use, or have searched a block that is dated after the answer. The test for a new ref would not do, since it passes an archive that is 30 s behind. In the tester's rerun all 4 said `settled`.

**Cost.** A `never was` comes a block later. While the archive is behind or the chain has stalled, the command fails without it.

**Today.** Signing times, their books and twins are gone: [a ref is used once, for ever](../refs-once.md), and a desk sends again until it has a proven answer.

**Test.** `TestEachRefHasOneAnswerHoweverItIsSent`, `TestAForgottenRefGetsItsFirstAnswerFromAnArchiveThatIsNotTrusted`.
