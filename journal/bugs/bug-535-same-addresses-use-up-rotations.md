# Bug 535: `rotate-keys --keep-keys`, run again, used up rotations

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Each repeat of the same command made an epoch, and took one of the validator's eight tries, which it may need for a leaked key.

**Cause.** Only a rotation that was still under way counted as a repeat.

**Fix.** If the table has those addresses, by the nodes' word on the present, it sends nothing, and says so.

**Cost.** Such a repeat prints no receipt.

**Test.** `TestTheSameAddressesAgainMakeNoRotation`.
