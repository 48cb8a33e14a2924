# Bug 473: `replace-key --operator-only` succeeded without replacing anything

**Found by** an independent model-run test of the desks' commands.

**How it showed.** After a first run that reached no node it gave status 0, and the stolen key went on delivering bonds.

**Cause.** It took the first step for granted, and had nothing to do for a member that is no operator.

**Fix.** It fails unless the new key can read, which only a member's present key can.

**Cost.** One query.

**Test.** `TestTheSecondStepOfReplacingAKeyFailsWithoutTheFirst`.
