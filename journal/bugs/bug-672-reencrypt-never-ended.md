# Bug 672: `bucket reencrypt` never ended on a bucket with versions

**How it showed.** An independent model-run test of the operator's tools found it, on SeaweedFS 4.18.

**The cause.** There the store lists the name that a listing should start after. So the last page was never empty.

**The fix.** The one function that lists a store drops that name.

**The cost.** None.

`TestAListingNeverHasTheNameThatItStartsAfter`.
