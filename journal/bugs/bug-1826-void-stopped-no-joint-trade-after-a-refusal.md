# Bug 1826: `void` stopped no joint trade once an own instruction under the ref was refused

**Found by** an independent model-run test of the fix of bug 1460.

**How it showed.** A buyer's own T-1 was `short of cash`. Its `void` had status 1, and the seller's T-1 that it had signed jointly then settled.

**Cause.** The command judged the member's own receipt first, and sent no stand-in if that failed.

**Fix.** It sends one whenever the own instruction has ended with nothing moved, as the clients do. The status stays 1. If that instruction is open or has moved anything, the void fails and changes nothing, and the manual says so.

**Cost.** One more block.

**Test.** `TestAVoidStopsJointSignaturesThoughAnOwnInstructionWasRefused`
