# Bug 1870: in a stall, a later `MODIFY` of a trade can run before an earlier one

**Open.** Found by an independent model-run test of the last fix of bug 1855, which caused it. Release 0.3 kept the order, though `serve` promises none between requests.

**How it shows.** `serve` is given a `MODIFY`, a release, a hold and another `MODIFY` of one trade, seconds apart. The second `MODIFY` runs first, so the first has the last word.

**Cause.** The hold begins a new envelope, and whatever follows it joins that.

**No fix has been tried.** A `MODIFY` could stay with its trade's earlier ones.

**Test.** `TestModificationsAroundAHoldKeepTheirOrder` is expected to fail.
