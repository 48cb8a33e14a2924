# Bug 33: the gateway rejected as LATE what had settled

**Found by.** The review of the desks' and operators' commands.

**How it showed.** After an outage longer than the window, 114 of 200 settled deliveries were rejected as `LATE`, and then confirmed.

**Cause.** The history had to be read up to a final block before a failure was believed, but that block had been learnt before the failure came.

**Fix.** The block is one that is learnt in a later turn, from credible nodes.

**Cost.** A rejection takes one more turn, of 100 ms.

**Test.** `TestWhatSettledDuringAnOutageIsNotCalledLate`
