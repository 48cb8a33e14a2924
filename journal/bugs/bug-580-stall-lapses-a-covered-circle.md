# Bug 580: a stall lapses a coupon or a circle that was covered in time

**Found by** an independent model-run test of the fix of bugs 549 and 550, on real processes.

**How it shows.** After a stall of 7 s, three things lapse though their cover was due 4 s before they gave up: a coupon that awaits cash, a payment that this coupon covers, and a circle that needs netting.

**Cause,** by reading. A waiting coupon has no last call, and a last call nets only its fresh trades.

**Fix.** This was the third bug of one mechanism: a last call is cheap, since it relies on the closing blocks before it, and a stall has none. So before a last call the clock now makes up for the regular cycles that were missed, up to eight. That is never more work than the blocks would have done.

We weighed making every last call thorough, which any member could have made dear, and dating the cycles as their blocks would have been, which lets the budget show through funded trades. At first a made-up cycle put off the next block's own, which the script `repos` showed.

**Cost.** Protocol version 3. Cover that needs more than eight cycles to arrive, as through nine coupons in a row, still comes too late.

**Test.** The ledger's script `stalls`.
