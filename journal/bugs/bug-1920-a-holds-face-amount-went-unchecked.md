# Bug 1920: a hold's face amount went unchecked if the bond's unit had never been read

**Found by** the fix of [bug 1589](bug-1589-a-doubted-unit-lets-a-contradictory-request-through.md), which listed it as a cost.

**How it showed.** A gateway had restarted, and the nodes didn't give the register. A hold for 999 held a sale of 500.

**Cause.** A hold can't wait for the unit, and without one nothing was compared.

**Fix.** The face amount must then fit by some unit. One that is out by a power of ten still holds the trade, since it may be right, and a hold moves nothing.

**Test.** `TestAHoldsFaceAmountMustFitSomeUnitIfNoneWasEverRead`.
