# Bug 575: a trial's judge took a replaced block for the forged one

**Found by** `TestNoObserverIsFooledWhenFortyPercentForges`, once, on starved cores.

**How it showed.** "An observer gave a receipt from the forged height 13 or above."

**Cause.** Honest relays halted for the ratified block 13.0, but its rival 13.153 became final. The forged batch came again in block 17, for which the observers halted. The judge took the lowest height of any alarm.

**Fix.** An observer's alarm sets the forged height, and so does a relay's unless the record shows another final block there. Every observer and honest relay must still halt.
