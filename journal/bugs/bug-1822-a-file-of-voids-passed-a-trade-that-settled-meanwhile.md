# Bug 1822: A file of voids passed a joint trade that settled meanwhile

**Found by** an independent model-run test of the fix of bug 1460.

**How it showed.** `submit` of 3,000 `VOID` lines for used refs had status 0, though a jointly signed trade under the last had settled 5 s in.

**Cause.** The history was read once, for the first line that asked. The lines' stand-ins followed, 256 a block. What entered in between was neither stopped nor seen.

**Fix.** `Client.StopJoint` takes many refs, and sends their stand-ins in shared envelopes. A file is judged only once all have their answers.

**Cost.** None: it takes fewer blocks.

**Test.** `TestAFileOfVoidsPassesNoTradeThatArrivesMeanwhile`
