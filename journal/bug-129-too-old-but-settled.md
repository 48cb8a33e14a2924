# Bug 129: a command that was run again after the window said `never was` of a payment that had settled

**Found by.** A tester of the clients and connectors, on real processes.

**How it showed.** One machine noted a signing time and was killed. A standby settled the same instruction. After the window the first machine's command was rejected: it "never was" carried out, "but another instruction used its ref". That other instruction was this payment.

**Cause.** The commands looked for an earlier copy only after the outcome `ref already used`.

**Fix.** They also do after that rejection, and so get the first receipt. See also [bug 123](bug-123-settled-but-called-refused.md).

**Test.** `TestACommandWhoseCopyIsTooOldGetsTheReceiptOfAnotherMachines`
