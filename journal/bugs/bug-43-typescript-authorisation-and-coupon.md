# Bug 43: TypeScript accepted an authorisation with no signer, and wrote a coupon's receipt that Go refused

**Found by.** The review of the clients and the API.

**How it showed.** A lying archive answered `authorisation` for a coupon with a holder's `INTEREST` receipt and no signatures, and that verified. And `tidewater verify` refused TypeScript's file of a genuine `paying` step, for want of `total_amount`.

**Cause.** Nobody signs a holder's proceeds, and a check of all of no signatures passes. A total of 0 was dropped from the file as a blank, though it differed from what had moved.

**Fix.** An authorisation needs a signer. The totals are made text before blanks are dropped.

**Test.** sdk/typescript/test/hostile.test.ts
