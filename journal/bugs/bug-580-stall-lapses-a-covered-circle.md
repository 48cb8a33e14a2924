# Bug 580: a stall lapses a coupon or a circle that was covered in time

**Found by** an independent model-run test of the fix of bugs 549 and 550, on real processes.

**How it shows.** After a stall of 7 s, three things lapse though their cover was due 4 s before they gave up: a coupon that awaits cash, a payment that this coupon covers, and a circle that needs netting.

**Cause,** by reading. A waiting coupon has no last call, and a last call nets only its fresh trades. No fix has been tried.

**Test.** `TestAStallLapsesNoCircleThatWasCoveredInTime`, marked as expected to fail.
