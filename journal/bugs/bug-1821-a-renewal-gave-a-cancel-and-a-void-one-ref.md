# Bug 1821: a renewal gave a `CANCEL` and a `VOID` the same ref

**Found by** an independent model-run test of renewals, by reading. A unit test then showed it.

**How it showed.** A request to cancel had waited for the other side, and had ended when its trade lapsed. A restart undid all that. The file of `restart lost` then voided the request's ref, and asked to cancel under it too, so one of the two lines had to fail.

**Cause.** A request keeps its first ref if that is free on the kept chain, and nothing looked at the file's own voids.

**Fix.** A request whose ref the file voids gets a new one.

**Test.** `TestARenewalsRequestHasNoRefThatItVoids`.
