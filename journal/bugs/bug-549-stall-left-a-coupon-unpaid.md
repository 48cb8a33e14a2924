# Bug 549: a stall made a trade that a coupon covered miss its cut-off

**Found by** an independent model-run test of the core.

**How it showed.** The purchase ended as `missed the cut-off`, and the coupon was then paid.

**Cause.** Only a closing block paid holders, and a stall has none.

**Fix.** A cut-off's last call pays them too, and so does the first last call of each second. If every last call did, an issuer could have all accounts searched thousands of times in a block.

**Cost.** Protocol version 3. Each such moment pays as many holders as a closing block, 16,384, so a larger payout can still be unfinished at a cut-off within a stall.

**Test.** The ledger's script `stalls`.
